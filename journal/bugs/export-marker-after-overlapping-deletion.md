# export_marker_after_overlapping_deletion

- **Symptom:** An export was killed while it wrote a marker and its destination was being deleted. `_SUCCESS` or `_manifest.json` remained without any file.
- **Cause:** A deletion whose listing preceded the staged object missed it, so the copy succeeded. A killed export does not run `OutputExporter.withdrawMarkers`.
- **Same mistake:** Only the claim was checked after the staging. An export that paused before it could complete a deleted destination in which the same export had started again.
- **Fix:** Both markers are staged before the first file is copied, so a listing with such a file has them too. The claim and the files are checked between a staging and its copy. All staged objects are deleted after the markers are written.
  An export also accepts a destination that has only its own markers.
- **Rejected:** Copying `_SUCCESS` from the claim. It would not be empty, and the claim of a repeated export has the same ETag.
- **Cost:** Four more listings of the destination. A killed export leaves two hidden objects until it is repeated.
- **No fix is possible** for a deletion that removes files after the marker is written, or before it removes the staged objects, or that listed the destination before the export was started. S3 has no write that is conditional on several keys.
- **Test:** `ExportContract.leavesNoMarkerIfKilledAfterAnOverlappingDeletion`, `writesNoMarkerIntoAnUnfinishedRepetitionOfItself`, `repeatsAnExportOfWhichOnlyTheMarkersRemain`. `leavesNoMarkerAfterADeletionThatEndsAfterTheExport` is expected to fail.

Found by an independent tester (a model) of outputs. Partly fixed.
