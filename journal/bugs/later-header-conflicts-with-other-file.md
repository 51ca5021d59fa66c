# A later header is not compared with the glob's other files (partly open)

- Found by: an independent tester (a model) of the formats' fixes.
- Symptom: Reads got another file's sample, and calls of two assemblies were mixed, when only a later header of a concatenated file defined the name.
- Cause: Files were compared only by their first headers.
- Fix: What a later header adds is compared with the first header of the glob's first file. In that file's first split, it is compared with those of all other files.
- Open: Other splits do not know the glob's files, and later headers of two files are in different tasks. A complete fix would report the
  definitions as a side output, and compare them on the leader before the commit. It was not attempted.
- Cost: A split with a later header reads those headers once.
- Test: `ExactRecordsTest.comparesALaterHeaderWithOtherFiles`; `comparesALaterHeaderWithAnotherLaterFile` is expected to fail
