# An export deletes its markers when a consumer acts on `_SUCCESS`

- Found by: an independent tester (a model) of the staging of markers. It was a regression of 4a73ef94.
- Symptom: A consumer removed a file after `_SUCCESS` had appeared. The export exited with 3, and deleted `_SUCCESS` and its manifest.
- Cause: It listed the files again after writing that marker.
- Fix: After `_SUCCESS`, it checks only its claim.
- Cost: None.
- Test: `ExportContract.keepsItsMarkersIfAConsumerRemovesAFileAfterTheSuccessMarker`
