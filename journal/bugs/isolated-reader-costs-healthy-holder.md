# A worker that reached no peer got a healthy holder quarantined

Found by an independent tester (a model) of the core. One worker's packets to its peers were dropped. The only holder of its input counted as lost,
and the isolated worker kept getting tasks: the job took 72 s instead of 42 s.

- **Cause:** the reader reported only its link to the holder, and `LinkFailures` decided a tie against the holder.
- **Fix:** it also reports each forwarder that it cannot reach, and those links break the tie. They are no outages of their own, because no other
  route to a forwarder has been tried. That costs one event per forwarder and second.
- **Tests:** `BrokenLinkTest.reportsAForwarderThatItCannotReach`, `ReachabilityTest.quarantinesTheReaderIfItReachesNeitherHolderNorForwarder`.
