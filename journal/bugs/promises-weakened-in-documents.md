# Three promises of 0.3.0 were weakened in the documents only

Found by a reviewer (a model) of the promises. Each contradicted another document of that release.

| Promise | Finding | Result | Test |
| --- | --- | --- | --- |
| Only a disk fault makes a process exit. | The 30 s in which a Raft server must stop included a pause of the coordinator. Found by reading, and not run on a real process. | Fixed: the timeout counts ticks, as the worker's watchdog does. The promise has its original wording again. | `RaftShutdownTest.continuesWaitingAfterAPauseOfTheProcess` |
| The same | A worker exits if its cluster is [restored or created again](workers-never-join-recreated-cluster.md). | Open, and not attempted: the supervisor's restart keeps the files that the worker must discard. | `LeaderSessionTest.keepsRunningIfItsClusterIsRestored` |
| The third error fails the job. | On under three machines, the job first awaits lost or ordered workers. | Open. Three errors on the only worker can be its misconfiguration, which must fail no job, so both promises cannot hold. | `FailureRuleTest.failsAtTheThirdErrorWhileAWorkerIsExpected` |
| `--max-bill-ratio` steers an autoscaled fleet. | The controller has never read it. | Open. Choosing between the deadline and the bill would be a new feature, and 0.3.0 also promises that the option never stops a job, which an empty fleet would. | `FleetLimitsTest.ordersNoMachineThatExceedsTheBillRatio` |

The exits after a blocked event loop or Raft server stay. Their known causes are a disk that does not respond and a bug, and the process would otherwise block its jobs.
