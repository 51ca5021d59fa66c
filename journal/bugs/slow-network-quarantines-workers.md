# Healthy workers were quarantined when all uplinks were equally slow

A lead of an independent tester (a model) of the scheduler, caused by [the fix for one slow uplink](slow-uplink-holds-job.md).

- **Symptom:** with five uplinks of 1.5 Mbit/s, each of two runs had two quarantines within 155 s, and rebuilt over 200 tasks. Release 0.3.0 had none.
- **Cause:** each link under 64 KiB/s counted as failed, even if no other was faster.
- **Fix:** slow links count only while a quarter of the fleet includes an end of each that was reported in the last 2 minutes.
- **Cost:** if more workers are slow, the job runs at their speed, as in 0.3.0. While only one holder has readers, a slow network cannot be distinguished from its slow uplink.
- **Tests:** `WorkerHealthTest.keepsAFleetWhoseLinksAreAllSlow`. Two tests beside it, which also pass without the fix, keep the quarantine of single workers.
