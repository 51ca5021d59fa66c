# Concurrent `put` commands fail while they replace a file (open)

- **Found by:** an independent tester (a model) of 2da6102f.
- **Symptom:** Of three equal uploads that replace a changed file of equal length, some exit with code 8. One succeeds, and nothing is lost.
- **Cause, by reading:** In `DirectoryUploader.uploadFile`, the comparison throws once another process has replaced that version.
- **Fix and test:** None yet. `OutputExporter.isIntactCopy` handles the same case.
