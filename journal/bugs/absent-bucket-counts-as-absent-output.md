# absent_bucket_counts_as_absent_output

- **Symptom:** A cluster was restored before the bucket of a job's published output. The job was reported as failed, or as cancelled, and its output existed once the bucket was back.
- **Cause:** The reply to a HEAD has no error code, so an absent bucket looked like an absent manifest. In the publication, `NoSuchBucket` was final, like an absent part.
- **Fix:** While a job's output may be published, an absent bucket is retried, like an unmounted volume. `OutputFinder` lists the bucket before and after its lookup of the manifest. Other jobs still fail at once.
- **Cost:** If the bucket has been deleted permanently, such a job stalls until a bucket of that name exists.
- **Test:** `AbsentBucketIT`

Suspected by an independent tester (a model), and reproduced against the stand-in store. Fixed.
