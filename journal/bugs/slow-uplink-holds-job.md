# A worker with a very slow uplink held the whole job

- **Found by:** an independent tester (a model) of the core.
- **Symptom:** With one of four workers limited to 100 kbit/s towards each peer, a job of 8 s was unfinished after 203 s, and no worker was named. With those links cut, it took 34 s.
- **Cause:** A reader reported a link only after silence, and this one delivered some bytes. Forwarders and duplicates read from the same holder.
- **Options:** Closing a slow connection would keep a busy holder from ever finishing a response. The leader's `SlowFetch` events arrive only after the fetch.
- **Fix:** A reader reports a connection that has been within responses, at under 64 KiB/s, for a peer timeout. The leader treats it as a failed link, unless the holder
  has recently served 256 KiB/s in all, as one with hundreds of readers does. The job now took 30 and 39 s, and 21 s at 300 kbit/s. One slow link still rebuilds nothing.
- **Cost:** A worker below both rates loses its data. Above them, a slow network only slows the job. In one run, a healthy worker was drained for 10 s before the slow one was found.
- **Tests:** `BrokenLinkTest.reportsAHolderWhoseOnlyRouteIsVerySlow`. `ReachabilityTest.quarantinesASlowHolderUnlessOtherReadersUseItsBandwidth` guards the exception, and was not run without the fix.
