# export_marker_after_overlapping_deletion

- **Trigger:** An export is killed while it writes a marker and its destination is being deleted.
- **Symptom:** `_SUCCESS` or `_manifest.json` can remain without any file, and a repeated export refuses the destination.
- **Cause:** A deletion whose listing precedes the staged object misses it, so the copy succeeds. A killed export does not run `OutputExporter.withdrawMarkers`.
- **Fix:** No fix was tried.
- **Test:** `ExportContract.leavesNoMarkerIfKilledAfterAnOverlappingDeletion`, marked as expected to fail.

Found by an independent tester (a model) of outputs. Open.
