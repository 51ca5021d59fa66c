# Wall time fell after a quick recovery

- **Found by:** `ClockSkewTest.keepsWallTimeOfAStoreOutageAfterRecoveryOnAClockThatIsBehind`, which failed now and then: 4.705 s after 5.611 s, and 4.443 s after 5.349 s.
- **Wrong guess:** That the latency of the two log writes, whose modification times measure the elapsed time, explains it. 7ac1cc41 read the clock
  before the second write, and lengthened the test's downtime. A second reader (a model) saw that a store outage then counted twice, and that
  the test was less strict. With the clock read per request, the test failed again. f99ff7c1 undid both changes, and turned the test's lower bound into an
  assumption, so that it guarded nothing.
- **Cause:** The clock was right. Both results were 2.06 s below the elapsed time, because a reply showed the greater of the replicated accounting's wall
  time and the leader's own minus `MAX_WALL_LAG_SECONDS`. A recovery loses the accounting of a store outage. Until the new leader's first
  accounting record, the reply therefore fell by up to 2 s minus the time that the recovery took. The test raced with that record.
- **Fix:** `JobReporter` uses only the logged accounting, which no recovery loses.
- **Cost:** During a store outage, the reported wall time lags by 2 s instead of up to 1 s.
- **Test:** That test, with its assertion restored, and `keepsWallTimeOfAStoreOutageWhileARecoveredLeaderAwaitsAWorker`, which has no such race. Both failed without the fix.

That fix caused a regression, which the promise checker found (seeds 9933 and 13933): wall time fell by up to 0.5 s while a cancellation was not logged. The lag was
subtracted from the end's wall time, which precedes the replies that overtake its commit. It is now subtracted from the leader's clock, and the end only bounds the result
(`StoreOutageTest.advancesWallTimeUpToAnUnloggedEnd`).
