# An export still reacts to a consumer that acts on `_SUCCESS`

- Found by: an independent tester (a model) of the fix 6d9be00f, with timing forced by a proxy.
- Symptom: On 0.3.0, the first three cases exit with 0, and nothing is deleted or written again.
  1. An export is delayed after its manifest, a second one completes, and a consumer removes a file. The first deletes both markers and exits with 3.
  2. A consumer moves the files and `_SUCCESS` before the export reads the marker back. The export exits with 3.
  3. A consumer removes only `_SUCCESS` at that time. It is written again.
  4. Files are deleted between the last check and the copy of `_SUCCESS`. The export exits with 0 and leaves the marker, as in 0.3.0.
- Cause: (1) `OutputExporter.writeMarkers` checks all files after the manifest, and `withdrawMarkers` ignores an existing `_SUCCESS`. (2, 3) `StagedMarkers.writeMarker` ignores the success of its copy. (4) Since 6d9be00f, only the claim is checked after `_SUCCESS`.
- Fix: Cases 1 to 3 are fixed, and case 4 is undecidable; see [changes by others](../changes-by-others.md).
- Test: `ExportContract.keepsTheMarkersOfAConcurrentExportAfterAConsumerRemovesAFile` (1), `writesAConsumedSuccessMarkerOnlyOnce` (3) and `leavesNoSuccessMarkerIfAFileIsDeletedBeforeItsCopy` (4) cover them; the last is expected to fail. Case 2 has no test of its own.
