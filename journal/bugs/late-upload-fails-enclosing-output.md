# late_upload_fails_enclosing_output

- **Symptom:** A job with the output `run7/variants` was cancelled during the PUT of a part. A later job with the output `run7` failed at its commit with "it holds objects of another writer". 0.3.0 completed it.
- **Cause:** The check for foreign data exempted only the output's own `_parts/`, and the late part stays until the next cleanup pass.
- **Fix:** It exempts `_parts/<job id>/` at any depth. A published output still counts, by its manifest.
- **Cost:** The check lists all such attempts instead of one page.
- **Test:** `ObjectStoreContract.ignoresTheAttemptsOfANestedOutputUntilItIsPublished`

Found by an independent tester (a model) of the core. Fixed.
