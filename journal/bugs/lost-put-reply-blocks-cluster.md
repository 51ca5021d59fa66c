# One lost reply to a PUT blocks the cluster for ten minutes

- Found by: an independent tester (a model) of the core.
- Symptom: After a reply was lost without FIN or RST, no job committed, saved a checkpoint or could be cancelled, although the store was healthy.
- Cause: Every silent upload extended its timeout up to 30 times while `HeadBucket` succeeded, because the socket buffers of a throttled upload take minutes to drain.
- Fix: A first attempt ends after 20 s of silence. Retries get the extensions, and so do first attempts within 10 minutes of an upload that succeeded after one.
  The silence may last 60 s plus 1 s per KiB, so a leader whose small PUTs all hang reports the store as unreachable after about 80 s.
- Cost: The first uploads over a throttled link lose one attempt. A store that takes over 60 s for every small PUT counts as unavailable.
- Second fix: The completion of a multipart upload and the copy of a part still waited 10 minutes. A copy now follows the rule of an upload. A completion can take minutes, and a repetition can race it,
  so its first attempt probes the object instead of the bucket, and is repeated once the object exists.
- Its cost: The first copies that take over 20 s lose one attempt, as does a slow completion that replaces an object. A completion whose request is lost still waits 10 minutes.
- Test: `StalledUploadTest`. `StoreFaultTest.waitsForASlowUploadWhileTheStoreResponds` now holds every attempt; with only the first held, it required this bug.
