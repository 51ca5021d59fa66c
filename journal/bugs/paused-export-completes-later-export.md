# paused_export_completes_later_export

- **Symptom:** A paused export wrote its manifest and `_SUCCESS` into a later, unfinished export, which could then never finish.
- **Cause:** The last check of the claim preceded two listings and both writes.
- **Fix:** The claim is checked before and after each write. An export that has lost it deletes what it wrote, and fails.
- **Cost:** Three more checks. Still open: after a pause between a check and its PUT, the object is visible until that deletion, and stays if the process dies first. S3 cannot make a write conditional on another key.
- **Test:** `ExportContract.withdrawsItsMarkersFromAReusedDestination`; `leavesNoMarkerIfKilledAfterALateWrite` is expected to fail.

Found by an independent tester (a model) of the clients.
