# What the fixes after 0.3.0 cost

The fixes add work to every job: a check of all files before the commit, digests of code and local inputs, and an account of
every shard on every disk. The files in bugs/ give each fix's own cost.

`spotline demo --scale large --trace none --workers 16` ran alternately on both builds, on 32 AMD EPYC cores (measured).
Every run gave the expected digests.

| Build | Wall time of the job |
| --- | --- |
| 0.3.0 (059e595) | 49.9, 49.3 and 50.8 s |
| 1cffa26d | 28.6, 41.5 and 37.4 s |

The host was shared: the runs waited 32 to 311 CPU-seconds for a core. So the series shows no cost, and is no evidence of a gain.
