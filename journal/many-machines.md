# The main job on many machines

Each question below was written before its machines were started. [The manual](../docs/reference/scale.md#method-on-many-machines) has the method.

## 1. What remains on 100 workers, once the two ends and the blocks are changed?

The [emulated fleet](weighted-nightly.md) moves a tenth of the bytes through no tunnel, so it shows a quarter of the CPU cost of copies. It cannot hold the 144 GB
pipeline or an output of 31 GB at all. Three things need machines, and 100 workers are the smallest fleet for which 0.4.0 has figures:

- Do the gains at the job's two ends hold when the shards share their cap over a network?
- Which causes remain under `crash`, and what does a copied GB cost with column blocks? The protection model needs that price.
- How long does the commit of 31 GB take, and where does the data-bound pipeline lose its time under `peak`?

Commit 82e39c56, measured and time-scaled, one run each, with 17 store machines: 53 core-hours. Each run with faults had the output digest of the run without.

| Run | 0.4.0 | Wall time | ÷ ideal | Bill | Compute | Fetch | Output | Tails | Commit | Absent | Rebuilds | Copied |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Weighted, no faults | 389 s | 303 s | 1.18 | | 258 | 18 | 15 | 11 | 1 | | | 3 GB |
| Weighted, `crash`, seed 9107 | 485 s | 408 s | 1.58 | 0.348 | 292 | 27 | 16 | 30 | 2 | 30 | 7 | 87 GB |
| 144 GB, no faults | 141 s | 136 s | 1.47 | | 92 | 23 | 3 | 16 | 2 | | | 4 GB |
| 144 GB, `peak`, seed 7301 | 326 s | 282 s | 3.06 | | 120 | 53 | 9 | 27 | 2 | 12 | 58 | 303 GB |
| Writing 31 GB in 1,024 files | 166 s | 47 s | 1.37 | | 34 | 1 | 5 | 4 | 4 | | | |

- The gains at the two ends hold. A part of them belongs to the stand-in store, whose shards now share one cap.
- **The bill has risen from 0.321,** although the night is 77 s shorter: the baseline has lost 86 s too, and the faults cost as much as before.
- Copies are no fewer, and column blocks have not lowered the compute time of the 144 GB on one-core machines. Those received 176 GB without faults.

## 2. Does a reference of 3 GB reach 48 workers in three times the time for one?

48 copies need 144 GB, so one machine has only [measured 256 MiB](side-files.md), with a result that followed its load. This needs 48 small workers and a store.

Commit dd739cc1, measured on two-core machines with `benchmarks/side-files/ReferenceJob.java`: 11 core-hours. A worker's time is that of its command's start.

| Case | Seconds | ÷ the mean for one worker | Reads from the store |
| --- | --- | --- | --- |
| One worker | 21.3, 25.9 | | 1.001 |
| 48 workers, the median | 49.5, 39.7 | 2.1, 1.7 | 1.001 |
| The last but three | 54.9, 45.1 | 2.3, 1.9 | |
| The last | 72.9, 68.0 | **3.1**, 2.9 | |
| 100 short commands beside 1 MiB | 4.7, 9.3 | | |
| The same beside 3 GB | 9.2, 7.9 | | |

The same two machines were among the last three in both runs, so they are probably slow, and not the swarm. Their time alone was not measured. No worker was quarantined.
The short commands alternated, and took as long beside either file once the worker held the large one.

## 3. Does the single protection model hold on 400 workers?

It was chosen in the simulator, whose cost of traffic was fitted to 0.4.0. The bill was missed only on 400 workers, where stages are striped, each worker has hundreds of peers,
and 467 GB were copied. One machine has the memory for 100 emulated workers, and 100 real ones use another layout. So this needs 400, without faults and under `crash` with an unused seed.

Commit 3b3989e0, measured and time-scaled, one run each, with 13 store machines: 138 core-hours. `crash` has seed 20401, 726 revocations and 2 leader changes, and gave the same digest.
These machines were 6% faster than the first 100, so the ideal time is 243 s.

| Run | 0.4.0 | Wall time | ÷ ideal | Bill | Compute | Fetch | Output | Tails | Commit | Absent | Rebuilds | Copied |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| No faults | 386 s | 296 s | 1.22 | | 243 | 29 | 5 | 19 | 1 | | | 48 GB |
| `crash` | 533 s | 415 s | **1.71** | **0.363** | 300 | 37 | 4 | 32 | 1 | 29 | 10 | 438 GB |

The target needs 365 s, and the bill 381 s.

- **The model copies almost as much as before:** 438 GB for 79 GB of partitions. Six stages of 51 GB got 37 to 43 parity shards per 20 stripes. A worker received 1.65 GB instead of 0.46 GB,
  and spent 42 s more in the kernel and waiting for its host. Compute exceeds the ideal by 56 s, of which the report counts 25 s as repeated, rebuilds included.
- The two bursts cost about 75 s, of which 25 s are absent workers: stage 12 took 85 s instead of 39 s, and stage 26 53 s instead of 24 s.
- Without faults, the input takes 10 s at its cap, and stages 4 and 12 each wait 7 s for fetches.
- Other stages now run during the upload, so the output costs 5 s instead of 26 s.

## 4. What does the shape that users rent cost, and what has the model changed on 100 workers?

48 workers of 8 cores have never run. They lose 8 slots at a time, share one link among 8 slots, and are near the size at which stripes start. One machine has 32 cores, and the emulation
replaces CPU time by waits, which hides the sharing. The second fleet repeats the first question's runs with the new model and the changes to tails, since 144 GB fit no single machine.

Commit c4d7de55, measured and time-scaled, one run each: 157 core-hours for both fleets. The seeds were 20101 and 20481 for `crash`, and 20102 for `peak`. All digests were equal to those without faults;
that of the 144 GB comes from the first question's run.

| Run | Wall time | ÷ ideal | Bill | Compute | Fetch | Output | Tails | Commit | Absent | Rebuilds | Copied |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 48 × 8, no faults | 273 s | 1.17 | | 233 | 21 | 5 | 13 | 1 | | | 1 GB |
| 48 × 8, `crash` | 349 s | 1.49 | 0.3334 | 259 | 30 | 5 | 19 | 1 | 28 | 5 | 315 GB |
| 100 × 1, no faults | 303 s | 1.14 | | 265 | 21 | 4 | 12 | 2 | | | 1 GB |
| 100 × 1, `crash` | 399 s | **1.51** | **0.343** | 307 | 27 | 3 | 23 | 2 | 30 | 3 | 81 GB |
| 144 GB, `peak` | **340 s** | | | 135 | 67 | 5 | 64 | 2 | 13 | 55 | 408 GB |
| Writing 31 GB | 40 s | | | 32 | 1 | 1 | 3 | 1.5 | | | |

- **The data-bound pipeline has probably regressed.** It took 282 s before the new model and the changes to tails, and copied 303 GB. Its tails have grown from 27 to 64 s, of which 28 s wait for fetches.
  The seed and the machines differ too, and the simulator had shown no difference. The cause has not been examined.
- The weighted pipeline's ideal time is 7 s longer on these 100 machines, so its equal wall time without faults is a gain of that much.
- In all three shapes, `crash` adds about 30 s of absent workers, 25 to 56 s of compute and 6 to 13 s each of fetches and tails. Only the compute is large enough to reach the targets,
  and it follows the bytes that each core moves.

At the same commit, 30 simulated full-size nights with the seeds 20001 to 20030 had a p95 of 2.70 h and a bill of 0.296, and the worst 2.71 h and 0.297 (`simulate_nights.sh weighted --sample 8`).

## 5. Where does the time go at the main job's own size?

The main job has 800 workers, and this release has only been simulated there: 1.93 times the ideal time, against 1.71 measured on 400. No smaller fleet has its loss rate, of one worker per second,
its 28 peers per row or its 800 requests per barrier. The earlier runs also lack what the machines did during each stage, which the fleet script now samples every second.
So this needs 800 workers, or the most that can be had, without faults and under `crash`. [Where the time goes](where-the-time-goes.md) has the result.
800 were refused, so it ran on 484, for 211 core-hours.

## 6. Do striping stage 5 and spreading a lost relay's cells repair that night?

Both causes were found in the samples of the fifth run, and the simulator shows neither: the handshakes of a direct shuffle among 484 workers, and a core that receives from hundreds of senders.
The next changes depend on what remains. So this repeats the same `crash` night on the same number of workers. The run without faults is not repeated.
Commit d23f8390, 145 core-hours: 475 s instead of 570 s, with the same digest. [Its table](where-the-time-goes.md) says what remains.

## 7. Is the regression of the data-bound pipeline gone?

The rule for splits has changed, and the simulator is up to twice too optimistic for this pipeline. Its 144 GB fit no single machine, so this needs 100 workers under `peak`, with a new seed.
The same machines repeat the weighted pipeline, whose protection and workers have changed.

Commit 35a798fa, measured and time-scaled, one run each: 42 core-hours. The seeds were 30102 for `peak` and 30101 for `crash`, and all digests equal the earlier ones.

| Run | Before | Wall time | ÷ ideal | Bill | Compute | Fetch | Output | Tails | Absent | Rebuilds and lost input | Copied |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 144 GB, `peak` | 340 s | **246 s** | | | 115 | 42 | 4 | 25 | 9 | 50 | 267 GB |
| Weighted, no faults | 303 s | 285 s | 1.13 | | 252 | 18 | 5 | 9 | | | 3 GB |
| Weighted, `crash` | 399 s | 383 s | **1.52** | **0.351** | 293 | 26 | 5 | 17 | 28 | 10 | 89 GB |

The regression is gone, but other seeds and machines make the size of that gain uncertain. The weighted pipeline's gain equals that of its ideal time, so its ratio has not moved.

## 8. What do 400 workers take on a night that nothing was tuned for?

Seed 30001 has been used to find and to tune the changes. Three more have landed since: cheaper new workers, a correlated model of bursts, and races for attempts that the fleet waits for.
The targets name 400 workers and an unused seed, and the bill needs this build's baseline.

Commit 9c1b603f, 154 core-hours: 314 s without faults (1.25), and 436 s under `crash` (1.73, bill 0.360), with equal digests. [The table](where-the-time-goes.md#with-all-changes-on-400-workers-and-an-unused-seed-9c1b603f) has the causes.

## 9. Has the protection and scheduling work since dd175781 made the bad night faster or slower?

The ratios of questions 7 and 8 are no better than those of questions 3 and 4, but each was one run, with another seed and other machines. The emulated fleet shows a quarter of the cost of copies,
and the simulator was 9% too optimistic, so neither can decide. This needs both builds alternately on the same machines and seeds, three times each. 100 workers are the smallest fleet with a target.

Commit 55e10fb9 against dd175781, measured and time-scaled, in the order of the rows and columns: about 120 core-hours. Without faults the new build took 284 s, 1.13 times the ideal time of 252 s. All seven outputs had one digest.

| `crash`, seed | 55e10fb9 | ÷ ideal | Bill | Copied | dd175781 | Copied |
| --- | --- | --- | --- | --- | --- | --- |
| 40111 | 373.5 s | **1.48** | **0.342** | 71 GB | 387.7 s | 86 GB |
| 40112 | 377.8 s | **1.50** | **0.344** | 76 GB | 389.7 s | 94 GB |
| 40113 | 374.8 s | **1.49** | **0.343** | 82 GB | 394.5 s | 92 GB |

**It is faster in all three pairs, by 12 to 20 s, or 4%,** and copies 16% less. So there was no regression on 100 workers; 400 were not compared. The targets of 353 s and a third remain missed by 22 s and 3%.
The new build always ran first, so a drift of the machines would favor it; its own three times show none. [Where the time goes](where-the-time-goes.md#the-release-on-100-workers-55e10fb9) has the second night.

## 10. Does the reference reach 48 workers sooner, now that idle workers download it early?

The [change](side-files.md#downloading-during-the-source-stage) was measured with 64 MiB on equal links. 48 copies of 3 GB fit no single machine, so this repeats question 2.

Commit 55e10fb9, measured on 49 two-core machines with `measure_side_files.py`, in three alternating rounds: 9 core-hours. The store delivered 1.001 times the file in every run.

| Case | Seconds | ÷ one worker | Question 2 |
| --- | --- | --- | --- |
| One worker | 17.1, 17.2, 17.4 | | 21.3, 25.9 s |
| 48 workers, the median | 42.2, 42.7, 42.6 | 2.5 | 49.5, 39.7 s |
| The last but one | 50.1, 49.1, 57.1 | 2.9, 2.8, **3.3** | |
| The last | 65.6, 68.6, 65.0 | **3.8, 4.0, 3.7** | 72.9, 68.0 s |
| That last machine as the only worker, one run | 47.9 | 2.8 | |

**The target of 3 is missed, and the ratio is worse than in question 2,** because the single worker was faster. The local gain does not show: the median is the same.

- **The slowest machine sets the ratio.** The same one was last in all rounds. It hashed 1.5 GB in 7.3 s, where the median machine took 1.9 s, and lost four times the median to its host.
  By itself it needs 2.8 times as long as the single worker, so no distribution could leave a margin. Among 47 others it needs 1.4 times its own time.
- **The others are bound by their cores.** Each receives and sends the file through a tunnel, at about 20 CPU-seconds per GB for both ends together. For 3 GB that is 30 s on two cores, before hashing and writing.

## 11. What is a worker's CPU time for traffic spent on, after the fixes of 0.6.0?

Release 0.5.0 spent about 87 CPU-seconds per GB that one of 400 workers received, where a bulk transfer needs 20 for both ends. Loopback has no tunnel, and 100 workers read without stripes,
so neither shows the packets and connections behind that. The fixes since then have also added reads, whose cost is unmeasured at this size.
So this needs one `crash` night on 400 workers, with a profile of a few workers and the packets of a few others. It is the reference for the changes that follow.

Commit c0b59a52, measured and time-scaled, seed 70101: 113 core-hours. The night took 448 s and copied 326 GB, as release 0.5.0 did, so the fixes cost it nothing visible.
The Java profiler recorded no worker, for a cause that was not found. The kernel's profile and the packets gave [the price of a packet](packets.md).

## 12. What does the tunnel cost a busy core per packet, per byte and per connection?

The transport's design depends on which of them dominates, and on whether socket options change that. Loopback has no tunnel. Eight one-core machines without the product answer it.
Two such runs took 2 core-hours: [a packet costs 0.3 to 0.4 ms](packets.md), almost whatever its size.

## 13. Do the probes of links and disks find real degraded machines, and a real split?

They were developed in the simulator and in network namespaces, where a slow link costs no CPU time and no disk is throttled by its host. The targets name 200 workers, which read through stripes.
So this repeats the degraded fleet and the split of release 0.5.0, early enough to change the design.

Commit 92f4ca30, measured, one run each: 43 core-hours. The SQL job took 30.5 s, and 51.4 s with the split, with equal output. The weighted pipeline took 282.5 s on the degraded fleet, which has no healthy run beside it.
Only the four slow links were quarantined, 20 to 44 s after their cap began.

## 14. What do the changes to the transport, the protection and the job's ends give on 400 workers?

Their gains are counted or simulated, and no local run has the tunnel's price for a packet. The target names 400 workers and an unused seed, and the bill needs this build's baseline.

Commit 5d4e84c7, measured and time-scaled, one run each, seed 70219: 139 core-hours. It took 281 s without faults, and **389 s for a bill of 0.360** under `crash`, with the digest of question 11.
[The table](where-the-time-goes.md#release-060-on-400-workers-5d4e84c7) has the causes, and says how much of the gain is faster machines.

## 15. Is the bill of 48 × 8 under 0.32 on three nights?

That shape shares a link among 8 slots and reads without stripes, so question 14 does not answer it. One machine has 32 cores. This needs a baseline, and three `crash` nights with unused seeds.

Commit 1856fa87, measured and time-scaled, with 96 million pairs: 259 core-hours together with question 16. All four outputs had one digest.

| Night | Changes of leader, at the bursts | Wall time | ÷ ideal | Bill | Copied |
| --- | --- | --- | --- | --- | --- |
| No faults | | 256 s | 1.14 | | 1 GB |
| `crash`, 70331 | 157, 296 s | 312 s | 1.39 | 0.3147 | 235 GB |
| `crash`, 70332 | 159, 310 s | 323 s | 1.44 | **0.3206** | 291 GB |
| `crash`, 70333 | 102, 265 s | 307 s | 1.37 | 0.3160 | 235 GB |

All three are under a third, and one misses 0.32. Its second burst came during the last upload, which then took 33 s instead of about 20.
The first two nights met that burst in their last 20 s, which spared them most of its rebuilds. Question 4 had 0.3334, with another seed, other machines and `--peer-timeout=10s`, so the gain is uncertain.
The simulator predicts a change of 0.001 to 0.006 from the protection alone.

## 16. What do the degraded fleet, the split and an unchanged night of samples take in the end?

Question 13 had no healthy run, and the rules have changed since. An unchanged night's checks grew with the number of machines, whose variables differ. So all three repeat the runs of release 0.5.0 on 200 workers.

Commit 1856fa87, measured, one run each, with default timeouts, four cores per coordinator, and 125 MB/s for checkpoints and caches. Each pair had equal outputs.

| Job | Reference | With the fault or the cache | Ratio | 0.5.0 | Target |
| --- | --- | --- | --- | --- | --- |
| Weighted pipeline, twelve degraded workers | 266.1 s | 268.9 s | 1.01 | 1.19 | 1.08 |
| SQL, a split from about 8 s | 33.5 s | 48.8 s | 1.46 | 4.7 | 2.5 |
| 1,600 samples, the unchanged night | 170.5 s | 47.6 s | 0.28 | 1.02 | |

- Each second run had warmer workers, which favors these ratios. Against question 13's 30.5 s, the split's is 1.6.
- The four slow links were quarantined 9, 18, 27 and 38 s after the submission, and never admitted again. No other worker was. The lossy links and slow disks caused no verdict and no visible delay.
  The disks' writes may have stayed in the page cache, so this shows little about a stalled disk.
- The split set aside exactly the other 100 workers, about 8 s after it began.
- The unchanged night's last stage ended at 18 s, and its cohort started at about 13 s. The rest waited for the copies, for which the cap needs 46 s. No run had an uncapped cache.
- The first night ended 6 s after its cohort began, and 2 s after its last stage. Release 0.5.0 needed 26 s after the last branch, and 11 s to commit.
- The client took 28 s longer than the first job, and 11 s longer than the second, for the submission and the reports.
