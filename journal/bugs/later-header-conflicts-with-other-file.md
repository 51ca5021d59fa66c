# A later header is not compared with the glob's other files

- Found by: an independent tester (a model) of the formats' fixes.
- Symptom: Reads got another file's sample, and calls of two assemblies were mixed, when only a later header of a concatenated file defined the name.
- Cause: Files were compared only by their first headers. The first fix covered only the glob's first file, because other files are in other tasks.
  A VCF header directly after the first, as from a file without records, was compared with no other file.
- Fix: A split reports what a later header adds in its side output. The first file's task reports where the other first headers differ from its own.
  The leader compares all of them (`DefinitionSet`) before the source stage completes, and so do `LocalRunner` and `load`.
- Rejected: Each split with a later header could read all other files, which is quadratic.
- Cost: Such a conflict fails the job only after the whole source is read. A task reports at most 1 MiB of later and 8 MiB of first
  headers. Beyond that, a glob in which the omitted definitions could conflict is refused.
- Test: `ExactRecordsTest.comparesALaterHeaderWithAnotherLaterFile`, `comparesTheLaterHeadersOfTwoFiles`, `comparesAVcfHeaderThatDirectlyFollowsTheFirst`,
  `SideOutputSchedulingTest.failsASourceWhoseTasksReportConflictingHeaders`, `DefinitionFilterTest`
