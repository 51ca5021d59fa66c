# Three promises of 0.3.0 were weakened in the documents only

Found by a reviewer (a model) of the promises. Each contradicted another document of that release.

| Promise | Finding | Result | Test |
| --- | --- | --- | --- |
| Only a disk fault makes a process exit. | The 30 s in which a Raft server must stop included a pause of the coordinator. Found by reading, and not run on a real process. | Fixed: the timeout counts ticks, as the worker's watchdog does. The promise has its original wording again. | `RaftShutdownTest.continuesWaitingAfterAPauseOfTheProcess` |
| The same | A worker exits if its cluster is [restored or created again](workers-never-join-recreated-cluster.md). | Fixed in 0.6.0. | `WorkerCrashIT` |
| The third error fails the job. | On under three machines, the job first awaits lost or ordered workers. | Open. Three errors on the only worker can be its misconfiguration, which must fail no job, so both promises cannot hold. | `FailureRuleTest.failsAtTheThirdErrorWhileAWorkerIsExpected` |
| `--max-bill-ratio` steers an autoscaled fleet. | The controller has never read it. | Open. Choosing between the deadline and the bill would be a new feature, and 0.3.0 also promises that the option never stops a job, which an empty fleet would. | `FleetLimitsTest.ordersNoMachineThatExceedsTheBillRatio` |

The exits after a blocked event loop or Raft server stay. Their known causes are a disk that does not respond and a bug, and the process would otherwise block its jobs.

## Release 0.5.0

A reviewer (a model) of the promises listed 19 contradictions in the manual of 0.5.0, and the statements that its shortening had cut.

- **Contradictions.** Most were two descriptions of one behavior, and now agree. Four promises gained the exception that the same manual already had elsewhere: rollback at an upgrade or after corruption, isolation beyond the JVM's state, what an ended job leaves in the store, and a lost entry with a nondeterministic command. No behavior changed for them. A listed job of an earlier release still cannot be resumed, which stays a known issue.
- **Restored,** after a comparison with the source: the page's content security policy, the modes of the data directories, the limits of messages and pool names, the exit without conditional writes, the authentication of peers, the signals that are notices, the context class loader, the commands' locale, refused archives, the VCF index, `no_proxy`, Object Lock, `create-cache`, the page's verdicts and the waves of retirement.
- **Not restored:** internal thresholds, such as 8 MiB of free space or a handover after 7 s. They stand beside their constants.
- Workers now [join a restored cluster](workers-never-join-recreated-cluster.md) by themselves.
