# A small fleet with equally slow links quarantined a worker

- **Found by:** an independent tester (a model) of cc621da2.
- **Symptom:** With four workers at 1.5 Mbit/s, each of five runs had a quarantine. The output was correct, and the longest run took 126 s instead of 124 s.
- **Wrong guess:** that half of the fleet covered the links that had a report. A trace of the reports showed all twelve links, and two other causes.
- **Cause:** The first burst into its socket buffers excuses each holder for 6 s. Those periods end at slightly different times, and the first holder was an outlier 0.5 s after its own.
  That was so in six of seven runs. Later, three links of one worker could time out, and were compared with none, because the slow links of a slow network do not count.
- **Fix:** A slow link counts once its reports span 6 s, and no worker is drained for its links while the network is slow. With the first change alone, one of four runs had a quarantine; with both, none of three.
- **Rejected:** Counting the slow links of busy holders as a slow network. Every large shuffle has those, and they would hide a slow uplink and postpone the verdicts on outages.
- **Cost:** A slow uplink is found 6 s later. On a slow network, a worker with broken links is read through forwarders, and counts as lost only if no route reaches it.
- **Tests:** `WorkerHealthTest.keepsASmallSlowFleetWhoseHoldersEndTheirInitialBurstsInTurn` and `keepsAWorkerWhoseLinksTimeOutOnASlowNetwork`.
