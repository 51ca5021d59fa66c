# `put` made region reads scan the whole file

Found by an independent tester (a model) of the readers' fixes, before the release.

- **Symptom:** After `spotline put` of a directory with a BAM file and its current index, a read of 5 records fetched the whole file. The records were right.
- **Cause:** A file that is a second newer than its index is [scanned](region-reads-miss-records.md). `put` uploaded both concurrently, so the small index arrived first. `get` and `export` already transferred indexes last.
- **Fix:** `DirectoryUploader` uploads current indexes in a phase after the data.
- **Rejected:** Uploading every index last, which would make a stale one look current. A stale index is still uploaded with the data, and looks current unless its file arrives a second later.
- **Cost:** Two local `stat` calls per index, and one more phase. Not measured.
- **Test:** `IndexUploadTest`.
