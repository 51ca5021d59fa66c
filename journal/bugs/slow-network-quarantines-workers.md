# Healthy workers were quarantined when all uplinks were equally slow

A lead of an independent tester (a model) of the scheduler, caused by [the fix for one slow uplink](slow-uplink-holds-job.md).

- **Symptom:** with five uplinks of 1.5 Mbit/s, each of two runs had two quarantines within 155 s, and rebuilt over 200 tasks. Release 0.3.0 had none.
- **Cause:** each link under 64 KiB/s counted as failed, even if no other was faster.
- **Fix:** slow links count only while half of the fleet includes an end of each that was reported in the last 2 minutes.
- **Cost:** if more workers are slow, the job runs at their speed, as in 0.3.0. While only one holder has readers, a slow network cannot be distinguished from its slow uplink.
- **Tests:** `WorkerHealthTest.keepsAFleetWhoseLinksAreAllSlow`. Two tests beside it, which also pass without the fix, keep the quarantine of single workers.

The first fix used a quarter. An independent tester (a model) of the scheduler found that two slow uplinks among six then stalled a job. They now get their verdicts
after the 60 s below (`quarantinesOverAQuarterOfTheFleetWithSlowUplinksAfterTheOutageTimeout`).

An independent tester (a model) of the core found the same for a cut of all links between six workers: after 18 s, five counted as lost, with their data.

- **Cause:** every outage of 8 s had a verdict, without a limit or a comparison.
- **Fix:** if the verdicts would affect over a quarter of the fleet, they wait 60 s. The same cut, and a limit of 600 kbit/s, now quarantine no worker.
- **Cost:** a permanent partition of the fleet delays jobs by 60 s more. A stall without a timeout was rejected, because a part of the fleet can finish the job.
- **Tests:** `WorkerHealthTest.keepsTheFleetDuringShortOutagesOfAllLinks`. `continuesOnOneWorkerDuringALongOutageOfAllLinks` also passes without the fix.
