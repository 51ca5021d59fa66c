# reply_cut_in_headers_fails_job

Found by an independent tester (a model) of the operator's tools, with a proxy that ends connections at random offsets. Fixed.

- **Symptom:** One reply of the store that ended inside its headers failed a job with "was modified or deleted while it was in use". It also discarded an intact cache entry, and made `submit`, `export` and a task throw a `NullPointerException`.
- **Cause:** The HTTP client takes the end of the connection for the end of the headers. An absent or shortened ETag, range or length then looked like another version.
- **Fix:** `CutReplies`. A GET shows another version only if its body starts, or has the length 0. A HEAD needs its length and a whole ETag, a part its ETag, and the start of an upload its id. Otherwise the request is repeated.
  The first version missed the upload's id, whose absence restarted the leader under the same proxy.
- **Options:** The SDK does not expose the parser of its HTTP client. Sending every HEAD twice would double the requests.
- **Still possible:** A HEAD that is cut inside the digits of a `Content-Length` which follows the ETag gives a shorter length. The GET then reports a change, and returns no wrong bytes.
- **Cost:** A mismatching GET reads one byte.
- **Test:** `CutRepliesTest` and `S3ReplyTest.repeatsTheStartOfAnUploadUntilItsIdArrives`. The mock of the other S3 tests now answers a HEAD with a length and a time, as S3 does.
