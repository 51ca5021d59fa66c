# cut_head_trusts_stale_index, cut_listing_leaves_upload, empty_etag_stalls_input

Found by an independent tester (a model) of the [fix of cut replies](reply-cut-in-headers-counts-as-a-change.md), with a proxy and a mock. Fixed.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| On MinIO, a job that selects a region completed with 0 of 20,000 rows. | The reply to the HEAD of its VCF file ended before `Last-Modified`. The file counted as written in 1970, so its stale index was trusted. | `PinnedInputs` requests a time that the lookup lacks. That request is repeated until it has one. | `PinnedInputsTest.requestsAModificationTimeThatTheLookupLacks` |
| An export left an unfinished upload. | A listing of uploads or versions without a body counted as empty. | It is repeated. | `S3ReplyTest.repeatsAListingOfUploadsWithoutABody`, `repeatsAListingOfVersionsWithoutABody` |
| An input with the ETag `""` could not be submitted, although 0.5.0 read it. | The first fix took that ETag for a cut one. | Both quotes make it whole. | `CutRepliesTest.acceptsAnEtagOfOnlyQuotes` |

- **Options:** Requiring `Last-Modified` of every HEAD would stop all use of a server that omits it.
- **Cost:** On such a server, `pinFiles` now fails. An ETag header without any value still counts as cut.
