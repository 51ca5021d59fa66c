# Results up to 0.1.0

The manual had these figures before tasks were divided. The simulator's default scenario then had 25,600 tasks per stage, more than
the engine would choose, which flattered it. The real runs used `--copy-cpu 15`.

## Results at full size (simulated)

These nights use the [simulator](../docs/operations/simulator.md)'s default scenario: 800 workers, 45 stages and 30 TB. Without faults it takes
1.97 h in the `split` store profile and 2.59 h in `shared`. *Overhead* is billed worker time, and *bill* is the cost, both relative
to that run at the on-demand price. The policy starts without history, and the seeds were not used for tuning. The tables are from
commit bd388bb.

```sh
bin/spotline simulate-sweep --traces peak,crash --store-profiles split,shared --first-seed 2001 --seeds 60 \
    --startup-delay 1s --commit-delay 10ms
```

Cells are the p95 of overhead / wall hours / bill; the p95 of ten nights is the worst. The fixed policies ran on the first two seeds,
and show the mean overhead beside that of `adaptive` on those seeds.

| Trace | Nights | `split` | `shared` | `adaptive`, `copies-2`, `copies-3` in `split` | The same in `shared` |
| --- | --- | --- | --- | --- | --- |
| `calm` | 10 | 1.037 / 2.04 / 0.263 | 1.031 / 2.67 / 0.262 | 1.027, 1.020, 1.030 | 1.026, 1.014, 1.021 |
| `steady` | 10 | 1.091 / 2.16 / 0.277 | 1.081 / 2.83 / 0.274 | 1.079, 1.058, 1.075 | 1.068, 1.052, 1.063 |
| `shift` | 10 | 1.075 / 2.13 / 0.273 | 1.060 / 2.76 / 0.269 | 1.064, 1.051, 1.067 | 1.051, 1.038, 1.054 |
| `peak` | 60 | 1.099 / 2.26 / 0.284 | 1.078 / 2.90 / 0.277 | 1.093, 1.163, 1.146 | 1.069, 1.258, 1.329 |
| `crash` | 60 | 1.139 / 2.43 / 0.323 | 1.117 / 3.10 / 0.309 | 1.112, 1.393, 1.297 | 1.111, 1.297, 1.228 |

With the default delays, at commit b53a07a, the worst of twelve further nights (seeds from 3001) cost 1.083 and 1.095 on `peak`, and
1.139 and 1.117 on `crash`, in `split` and `shared`.

The recorded traces ran once each. Cells are overhead / wall hours / bill.

| Trace | `split` | `split`, notices removed | `shared` | `shared`, notices removed |
| --- | --- | --- | --- | --- |
| `aws-p3` | 1.037 / 2.27 / 0.263 | 1.072 / 2.34 / 0.273 | 1.023 / 2.97 / 0.260 | 1.053 / 3.04 / 0.268 |
| `gcp-a100` | 1.027 / 2.42 / 0.261 | 1.029 / 2.43 / 0.262 | 1.002 / 3.04 / 0.255 | 1.087 / 3.26 / 0.276 |
| `gcp-highcpu` | 1.057 / 2.09 / 0.268 | 1.048 / 2.07 / 0.266 | 1.040 / 2.71 / 0.264 | 1.047 / 2.73 / 0.266 |

The first two traces derive from the Bamboo project's recordings (UCLASystem, MIT licence), and the third from those of Sharma,
Kadupitiya and Jadhao (Apache-2.0).

- **History matters for calm nights.** Without it the policy insures against a burst and copies about 410 TB, where `copies-3` copies
  380 TB. After three calm nights it copies 125 TB in `split` and 168 TB in `shared`, and the p95 overheads are 1.032 and 1.021.
- **A `crash` night after three calm ones** cost up to 1.13x and took up to 3.13 h (3 seeds per profile).
- **Store traffic on `steady`** (commit 1ab4dc4): the cap is at least 99% used while a checkpoint is pending, with 31 uploads in
  flight, and at most 1.5% of the uploaded bytes are wasted.

![Overhead of each policy against the revocation rate](policies-0.1.0.svg)

The plot has one night per point, in the `split` profile, without bursts or history (commit 1ab4dc4). On such nights `copies-2` is 0.7%
to 2.7% cheaper than `adaptive`, which is the price of being ready for a burst. `checkpoint-all` is not shown: it does not finish even
a `calm` night in 8 h.

## Results on real processes (time-scaled)

    for seed in 51 52 53; do
      benchmarks/measure_overhead.py --scratch TMPFS --results overhead-$seed.json --heap-mb-per-core 1200 --rounds 1 --seed $seed
    done

The nightly pipeline at `large` on 24 one-core workers that share one otherwise idle 32-core VM and 100 GB of tmpfs, at commit 8b6cfaa.
The failure-free runs take 20.2 to 21.2 s, so the time scale is 425 to 445, the store's cap 327 to 342 MB/s and the deadline 32.4 to
33.8 s. That disk has no room for the seven times larger input that a time scale of 60 needs. Overhead and bill are relative to the
fastest of the three baselines, 20.1 s. Each night follows one night of the same profile, whose own overhead is the *cold start*.
Every night had the digests of its failure-free run. Cells list the three seeds, which were not used for tuning.

| Trace | Wall seconds | Overhead | Target | Bill | Cold start | Copied GB | Simulator's wall seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `calm` | 20.8, 20.3, 22.9 | 1.03, 1.01, 1.14 | 1.05 | 0.26, 0.26, 0.29 | 1.13, 1.12, 1.24 | 7, 6, 14 | 21.9, 20.4, 23.3 |
| `steady` | 24.6, 25.0, 23.6 | 1.21, 1.23, 1.17 | 1.15 | 0.31, 0.31, 0.30 | 1.32, 1.32, 1.40 | 29, 22, 21 | 25.1, 24.2, 23.8 |
| `peak` | 29.8, 33.2, 29.6 | 1.43, 1.61, 1.42 | 1.15 | 0.36, 0.41, 0.36 | 1.48, 1.60, 1.64 | 46, 58, 39 | 30.2, 33.1, 32.2 |
| `crash` | 39.3, 39.9, 38.8 | 1.86, 1.89, 1.83 | 1.30 | 0.50, 0.50, 0.49 | 1.87, 1.94, 2.04 | 90, 86, 67 | 38.4, 39.9, 35.5 |

**The worst night of every trace misses its overhead target.** Only `calm` and `steady` keep the bill under a third and always meet
the deadline; `peak` meets it in two nights of three. The third seed's own baseline took 22.4 s, so most of its `calm` overhead is
probably the machine's variation.

- **Copies.** The workers measure 3 to 5 CPU-seconds per GB, and this job writes 52 MB per CPU-second. One copy of everything costs
  about a fifth of the job, against 1.3% in the full-size night.
- **Replacements.** A new worker loses about 4.5 s to its start and to compilation, which is half an hour at this time scale. A 30 s
  notice lasts 70 ms, too short for a drain.

The simulator's times are within 9% for all twelve nights. It gets the failure-free run's profile, the trace, the history and the
copy cost that the night's workers measured.

Checkpoints used 64% to 85% of the store's cap while they were pending, against a target of 85%, with at most 31 uploads in flight;
most have files of under 1 MB. On `steady`, 6.2%, 0% and 0% of the uploaded bytes were wasted, against a target of 5%.

## Many machines without faults (measured)

The nightly pipeline with `lineage` and no store cap. Throughput is relative to 20 machines with the same input per
worker; for the run on 802, those took 18.4 to 20.1 s.

| Machines | Input | Wall time | Throughput per worker | Busy slots | Commit |
| --- | --- | --- | --- | --- | --- |
| 20 | 1.58 GB | 18.0, 16.3, 18.0 s | 100% | 52% to 55% | 8b6cfaa |
| 200 | 15.8 GB | 37.9 s | 43% to 47% | 24% | 8b6cfaa |
| 802 | 63.5 GB | 115.1 s | 16% | 11% | 9c1e208 |
| 20 | 14.4 GB | 65.4 s | 100% | 79% | a932924, without standby connections |
| 200 | 144 GB | 162.0 s | 40% | 39% | a932924 |

CPU-seconds per worker machine, with 79 MB of input per worker:

| Machines | Tasks | JIT compilers | Fetching and serving | Tunnels and kernel networking |
| --- | --- | --- | --- | --- |
| 20 | 3.7 | 3.9 | 1.5 | 2.3 |
| 200 | 4.2 | 4.0 | 3.4 | 5.5 |
| 802 | 5.2 | 5.0 | 8.5 | 23 |

Four costs grow with the fleet:

- **Few, long tasks.** Task counts grow with the square root of the data, so the largest stages have 6 tasks per worker on 20 machines
  and 1 on 802. Without network CPU time, the simulator takes 12.3 s at 20, 19.5 s at 200 and 43.3 s at 802.
- **Requests.** Each task of a shuffle asks nearly every worker for a slice, and a small request costs about 2 ms on this network.
- **Connections.** The first shuffle opens 640,000 tunnels and TLS connections at 802. It takes 22.5 s, against 6.8 s at 200 and 2.4 s at 20.
- **Broadcast tables.** The pipeline's tables grow with the input, and every worker loads each one of up to 256 MiB.

## Many machines under faults (measured, time-scaled)

One run each. Completed runs of one size have the same output digest. The simulator got the failure-free run's report, the trace,
S, the cap and the copy cost. Its figures below omit the CPU time of shuffles and connections, which [`--network overlay`](../testbed/README.md#networks) adds.

**200 machines**, 15.8 GB, S = 237, store cap 251 MB/s, deadline 61 s, commit 8b6cfaa.

| Night | Policy | Wall time | Overhead | Bill | Recomputed share | Revocations | Copied | Simulator: wall time, overhead |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| no faults, no cap | `lineage` | 37.9 s | 0.95 | | 1% | 0 | 0 | 19.5 s, 0.92 |
| no faults (baseline) | `lineage` | 39.7 s | 1 | | 0% | 0 | 0 | 21.2 s, 1 |
| `peak` | `adaptive` | 118.3 s | 2.91 | 0.74 | 22% | 396 | 146 GB | 31.0 s, 1.39 |
| `crash` | `adaptive` | 162.6 s | 3.94 | 1.04 | 20% | 855 | 195 GB | 45.6 s, 2.00 |

Both nights miss the deadline, the overhead and the bill of one third. Slots are busy for only 15% and 12% of the billed time:

- **Rebuilds after a burst.** A few workers rebuild the lost partitions, one stage after the other, while the others wait. The stage
  that met the burst of `peak` took 32 s instead of 2.3 s, and the one that met both bursts of `crash` 51 s instead of 6.5 s.
- **Copies.** They are 9 and 12 times the input, or an estimated 11 and 15 CPU-seconds per machine, against 4 for the job's tasks.
- **Replacements.** At this time scale a worker lives for 58 s and 37 s on average, and each new one compiles its code and opens its
  connections again.

**802 machines**, 63.5 GB, S = 78, store cap 331 MB/s, deadline 184 s. The baseline is the run with the leader kill, which has the cap
and was the faster one.

| Night | Policy | Wall time | Overhead | Bill | Recomputed share | Revocations | Copied | Simulator: wall time, overhead |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| no faults, no cap | `lineage` | 115.1 s | 1.04 | | 3% | 0 | 0 | 43.3 s, 0.94 |
| leader kill | `lineage` | 110.7 s | 1 | 0.25 | 1% | 0 | 0 | 45.9 s, 1 |
| `crash` | `adaptive` | 341.8 s | 2.98 | 0.78 | 22% | 2,514 | 1,076 GB | 64.1 s, 1.30 |
| `peak` | `adaptive` | not run | | | | | | 54.4 s, 1.18 |

In the logs of 100 of the workers, the median worker registered with a new leader 0.6 s after a kill. The first lease came after
3.1 s in the leader kill, which rebuilt no partition, and after 1.5 s and 1.3 s in `crash`. Each of that night's replacement workers
had to open its own connections and compile its own code.

**Policies on 200 machines**, with an earlier build: 15.8 GB, `crash`, S = 229, store cap 241 MB/s, deadline 63 s, time limit 160 s for
the fixed policies. The baseline has no cap and took 39.4 s.
**The trace ends after 126 s**, so both completed jobs ran their last 25 to 30 s without faults.

| Policy | Wall time | Overhead | Bill | Recomputed share | Rebuilt partitions | Traffic | Simulator |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `adaptive` | 145.5 s | 3.57 | 0.94 | 21% | 140 | 201 GB copied, 2 GB uploaded | 46.5 s, overhead 1.67 |
| `lineage` | 152.6 s | 3.75 | 0.98 | 40% | 3,195 | the input read 3.8 times | unfinished at 126 s |
| `checkpoint-all` | stopped at 161 s | over 3.97 | | 34% | 633 | 10 GB uploaded, 6 GB restored | unfinished at 126 s |

`lineage` shows the cascade: it ran the 244 tasks of the first stage 1,039 times, and finished the alignment stage only after the trace
had ended. `checkpoint-all` shows the storm: it waited for uploads for 96 s, and finished 11 of 62 stages.
