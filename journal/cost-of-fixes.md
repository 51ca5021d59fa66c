# What the fixes after 0.3.0 cost

The fixes add work to every job: the leader reads the whole output before the commit, the client digests code and local inputs,
and the leader accounts for every shard on every disk. The files in bugs/ give each fix's own cost.

`spotline demo --scale large --trace none --workers 16` ran alternately on 0.3.0 (059e595) and a later build, on 32 AMD EPYC cores
(measured). Every run gave the expected digests.

| Later build | The job's wall time on 0.3.0 | On the later build | Ratio of the medians |
| --- | --- | --- | --- |
| 1cffa26d, which checks only the lengths of a job's own parts | 49.9, 49.3 and 50.8 s | 28.6, 41.5 and 37.4 s | 0.75 |
| 0cec7141, which reads every part | 34.8, 32.4 and 45.1 s | 46.3, 44.4 and 47.4 s | 1.33 |
| d2f56e0c, which also copies records at each cut and records external reads | 47.9, 33.8 and 28.6 s | 34.0, 36.6 and 35.0 s | 1.04 |
| 227a95b9, with all fixes except the last corrections of globs and of the scan of commands | 40.2, 36.9 and 34.3 s | 42.2, 43.7 and 53.0 s | 1.18 |

The host was shared, and 0.3.0 itself varied from 32 to 51 s. In the first series, the runs waited 32 to 311 CPU-seconds for a core, so
it is no evidence of a gain. In the second they waited 3 to 24 s, and the whole command used 4% more CPU time, within 0.3.0's range.
In the third, only the last pair had a quiet host (under 2 s of waiting). It took 22% longer, with equal compute time, and the whole command used 10% more CPU time.
In the fourth, the runs waited 1 to 8 CPU-seconds. The pairs took 5%, 18% and 55% longer, and the whole command used 12% more CPU time by the medians.
The slower two had more compute time (644 and 748 s, against 431 to 562 s on 0.3.0), whose cause was not examined.
Assume that a job of this size takes a fifth longer, and sometimes half.

Reading the output was the suspect. But the third series' jobs completed 0.5 to 1 s after their last stage, against 0.2 to 0.4 s on 0.3.0.
In the quiet pair, 3.7 s of the 6.4 s were that stage's time for output, whose cause was not examined.

For the 300 GB of output in the simulator's default job, that read takes 4 minutes at 10 Gbit/s (computed), and a new leader repeats it.
The simulated figures omit it. Verifying on the workers, or by the store's own checksums, was not tried.

## Release 0.6.0

`spotline demo --scale small --trace none --workers 8`, alternately on an idle machine of 32 cores, d591aa92 against 7f404c74 (measured, right digests):

| | 0.5.0 | 0.6.0 |
| --- | --- | --- |
| The job, seconds | 6.0, 4.9, 5.1 | 5.0, 4.9, 4.9 |
| The whole command, CPU-seconds | 189, 172, 174 | 177, 170, 173 |

No cost shows at this size. The job has no command, cache, SQL or directory output, whose costs are in each bug's file. TPC-H and TPC-DS were checked but not timed.
