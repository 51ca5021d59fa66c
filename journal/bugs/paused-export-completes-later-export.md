# paused_export_completes_later_export

- **Symptom:** A paused export wrote its manifest and `_SUCCESS` into a later, unfinished export, which could then never finish.
- **Cause:** The last check of the claim preceded two listings and both writes.
- **First fix:** The claim is checked before and after each write, and an export that has lost it deletes what it wrote. The object stayed if the process died first.
- **Fix:** S3 has no PUT that is conditional on another key, but a copy requires its source. Each marker is staged in the destination before a check of the claim,
  and then copied (`StagedMarkers`). Deleting the destination, or a later export, deletes the staged object, so a late copy fails.
- **Cost:** About ten more requests per marker. Without `s3:DeleteObject`, the two hidden staged objects stay, with a warning.
- **No fix is possible** for a deletion that lists the destination before an export ends and deletes afterwards: it leaves the markers of an export that was correct.
  With `SPOTLINE_S3_SHARDS`, a copy between shards is a GET and a PUT, so only the first fix applies.
- **Test:** `ExportContract.withdrawsItsMarkersFromAReusedDestination`, `leavesNoMarkerIfKilledAfterALateWrite`, `deletesTheStagedMarkerOfAKilledExport`

Found by an independent tester (a model) of the clients.
