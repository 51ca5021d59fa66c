# repeated_export_deletes_versions

- **Symptom:** In a versioned bucket, a repeated export permanently deleted all versions of a file that it replaced. 0.3.0 kept them.
- **Cause:** It used the deletion that is meant for the cluster's own data.
- **Fix:** Exports and uploads delete only the version that they have read, which adds a delete marker.
- **Cost:** One HEAD request per deletion.
- **Test:** `ExportContract.keepsOlderVersionsOfAReplacedCopy`

Found by an independent tester (a model) of the clients.
