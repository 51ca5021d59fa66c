# The plan grew with the splits, so the night of 1,600 samples was refused

Found by an independent tester (a model) of the full-size night. The sequencing example was refused from 780 samples of 18.75 GB: "the plan size in bytes is 70164268".
That was the sum so far, so it suggested a miss by 5%, and it named no remedy. The whole plan would have had 141 MB.

**Cause.** A submission listed every split, each with its URI and ETag: 95 for each of 12,800 files.

**Fix.** `Source.packed_tasks` has one entry per file: the pinned object, its split count and the estimated size of a split. One more number, the cost of an interval, fixes how splits share tasks.
`SourceTasks.unpackTasks` repeats the planner's arithmetic when a branch starts, without I/O. A URI that equals its glob is stored once.
A task's message has its own splits, and a job's start has none, as before. Cache keys digest the packed form, so a submission never creates the splits of a branch.
Plans of formats 1 to 5 have `Source.tasks`, which every reader still accepts. Ranges and side files keep that form, because they have no more splits than files.

| Option | Why not |
| --- | --- |
| A larger limit | The heap, each snapshot and each full log entry would still grow with the bytes of the input. |
| A table of URIs, with two offsets per split | About 10 bytes per split are 120 MB for 16,000 samples. |
| Compress the record | The parsed plan is what fills the heap. |
| Plan the splits when a branch starts | That reads each file's first bytes on the leader, again after each failover. |
| Store the splits in an object of their own | The scheduler would wait for the store, and a recovery would need more than the log. |

The limit on the plan no longer bounds what the leader unpacks, so there is one of 2,000,000 splits for a branch, and for all other stages. No plan that fitted 64 MiB exceeds it.
Beyond the limits on files and on bytes, the leader goes on counting and drops the results, so a refusal has the full figure. Each names a remedy. A plan that is too large before any listing is refused at once.

**Measured** with sparse files of the real sizes, URIs of 100 bytes, `--cache`, one coordinator with 4 GB of heap, and JVMs without the ahead-of-time cache. Other jobs shared the machine's 32 cores.

| Samples | Plan | Live heap of the leader | Requests | `submit`, store without latency | With 30 ms, at a load of 130 to 150 |
| --- | --- | --- | --- | --- | --- |
| 1,600 | 4.1 MB | 56 MB | 26,800 | 16 s; 22 and 26 s with shorter URIs under more load | 38, 39 and 40 s |
| 16,000 | 41 MB | 218 MB | 258,000 | 58 s | 152 s |

A third of the plan is the sample sheet. In the slow runs, the client took 19 s before the first request for a sample, and the requests 14 to 17 s. They are a HEAD and a short GET per file, 160 at a time, which needs at least 4.8 s.

**What stands in the way of more:** 250,000 files, 64 MiB, and the 16 MiB of a sheet that `define` loads. Each is reached between 19,000 and 31,000 such samples.

**Tests.** `SplitPlannerTest.unpacksTheTasksOfEarlierReleases` has the checksum of the tasks that the earlier planner gave for 300 random sources. One comparison of 20,000, with 3 million tasks, was equal too.
`SubmissionTest.acceptsMoreSplitsThanItsPlanCouldList` and `refusesWithTheFullSizeAndARemedy`, and `BranchPlansTest`.
