# Why bad nights cost more on local processes than in the full-size simulation

## Problem

The first time-scaled nights on 24 local workers cost 1.24x to 2.69x, where the targets are 1.05x to 1.15x, and the simulator
underestimated them by 21% to 53% ([protection-policy.md](protection-policy.md)). The guess was that copies cost 6 to 10
worker-seconds per GB on ext4, against the policy's 2.

## Profile

Measured with `perf` on 16 one-core workers and 18 cores of a busy VM, `large`, `calm`, 33 to 38 GB copied. Shares of all samples:

| Threads | tmpfs | ext4 |
| --- | --- | --- |
| Task slots | 41% | 41% |
| JIT compilers | 19% | 16% |
| Writing and verifying copies, local reads | 9% | 8% |
| Partition server | 9% | 7% |
| Worker loop | 6% | 6% |

That is about 2.7 CPU-seconds per copied GB: 0.8 for new page cache pages, 0.6 for the mapping and the checksums, and 1.2 for the
socket. The guess about ext4 was wrong. Its writeback ran at 2 GB/s and cost little. What ext4 did add was a stall of 2.5 s, in which
no stage started; the Raft log shared the disk with the workers, and its fsync is the suspect. Temporary clusters now keep that log
in memory.

The workers now report this CPU time. Under load they measured 2.7 to 3.7 s per GB, and 2 ms per file where 0.5 was assumed.

The job writes 52 MB per CPU-second. One copy of everything therefore costs about 15% of it, against 1.3% in the full-size night.
No time scale changes that ratio.

## What the rest consists of

With 3 s per GB, 1.2 s to start a replacement and 3 s of warm-up, the simulator gave figures like the real ones. Simulated, from the
profile of a real run: 24 workers, S = 380, no history, mean of 16 seeds.

| Variant | `calm` | `steady` | `peak` | `crash` |
| --- | --- | --- | --- | --- |
| As measured | 1.186 | 1.355 | 1.749 | 2.179 |
| Replacements start at once and warm | 1.175 | 1.259 | 1.517 | 1.800 |
| Copies take no CPU time | 1.036 | 1.116 | 1.324 | 1.716 |
| Both | 1.028 | 1.035 | 1.087 | 1.465 |
| Both, 1.2 GB/s of copies and 20 GB of disk per worker | 1.026 | 1.029 | 1.036 | 1.192 |
| The same, with an election of 0.1 s instead of 0.7 s | 1.026 | 1.029 | 1.036 | 1.112 |

So the targets need nearly free copies and replacements. Four times the input dilutes only the replacements: `peak` went from 1.653
to 1.482 and `crash` from 2.057 to 1.740 (36 seeds, 2.5 s per GB).

## Policy variants

Simulated as above, with 2.5 s per GB and an election of 0.2 s; means over the four traces, 18 to 36 seeds, noise about 0.01.

| Variant | No history | After 3 nights |
| --- | --- | --- |
| Before | 1.550 | 1.458 |
| `copies-2` | 1.505 | |
| At most 2 copies | 1.476 | |
| At most 2 copies, fewer repairs | 1.457 | 1.444 |
| **A stage's time in use follows its running consumers** | 1.541 | 1.454 |
| **Repairs after bursts count toward a copy's cost** | 1.554 | |
| **Another stage in use bounds the gain** | 1.549 | |
| **These three** | 1.520 | |
| The three, and **the remaining time follows the last 8 stages** | 1.520, from 1.529 on the same seeds | |
| The three, with half the exposure, mean task times and half the repair gain | 1.503 | |
| Copies protect only after a lag of 2, 4 times their CPU time | 1.557, 1.544 | 1.458, 1.463 |
| Copies protect only after the stage's end | 1.550 | 1.466 |
| Exposure limited to a half, a quarter of the remaining time | 1.539, 1.537 | |
| Level time from the mean task | 1.555 | |
| Exposure to single losses halved, doubled | 1.561, 1.558 | |
| Idle slots always duplicate the tail | 1.556 | |

At this cost per byte, more than two copies gain nothing even on `crash`, and the model still overrates them without history. A cap
is no answer: at full size the stages with 9 or 10 copies are what makes `crash` cheap, and at 1.2 s per GB they already win here on
`peak` (1.475 against 1.538). The bold changes are neutral at full size (`crash`, 16 seeds: 1.111 before, 1.114 with the first three).
The 1.503 row changes constants that were tuned at full size, and was not taken.

## Replacements

Measured. On a free core a worker listens after 0.6 s and registers after 0.8 s. With every core busy it needs 1.5 s and 2.1 s, and
ends its first task after 3 to 4 s. It then runs at 60% to 90% of an older worker's speed for about 8 s.

| Change | Effect |
| --- | --- |
| **Building only the invoked command's parser** | picocli's classes are too old for the ahead-of-time cache. Its share of the start fell from about 0.45 s to 0.2 s. |
| **Older workers duplicate a new worker's tasks; none goes to a worker that is still loading** | One `crash` night under other load: 1,108 billed worker-seconds without the second rule and 1,041 with it. That is within the noise. |
| **The scan for stragglers no longer sleeps 500 ms in a stage without results** | Not measured alone. |
| **An idle worker loads the S3 SDK** | Slots waiting at the job's start: 2.3% of the billed time before, 1.7% after. |
| C1 thresholds 3 to 7 times higher | 180.0 against 180.6 CPU-seconds on six workers: C1 saved 2.6 s and the interpreter took them. |
| The same, without the cache's method profiles | 210 against 189. |

Billing used to start when the worker object was created, which left out most of the JVM's start. It now starts with the process.

## Considered for the copy path, not built

| Option | Estimated gain per GB | Why not |
| --- | --- | --- |
| `sendfile` | 0.5 s | Only without TLS. The socket would refer to pages that a recycled file may overwrite with valid blocks of another partition. |
| Verifying chunks as they arrive | 0.4 s | A second implementation of the block check. |
| Deleting surplus copies early, so that their files are recycled | 0.8 s on under half of the copies | Those copies halve the rebuild after a burst. |

## Checkpoint traffic

Files of 1 MB with 8 MiB in flight used 59% to 72% of the cap while a checkpoint was pending, so the window is now 32 MiB. Without
history, the first checkpoint also measures the store. It needed 64 uploads (600 MB) to find a stage too large, and now needs 16.

That did not help: twelve nights then used 35% to 73% of the cap (see the last section). The logs showed stages of 3 MB in 377 files
pending for 1.5 s. They were saved because each was credited with the whole chain behind it, although later stages also read around it.

| Change | Result |
| --- | --- |
| 15 ms of CPU time per uploaded file instead of 4 | One `steady` night on a busy host: 33% of the cap, and the same stage was still saved. Reverted. |
| **The gain shrinks with the share of work that has another path** | Simulated overhead unchanged (`steady` 1.278 to 1.285, `crash` 1.919 to 1.918; 16 seeds). Twelve later nights on a quiet machine used 64% to 85% of the cap. |

## Twelve real nights, and the simulator's fit

The nights are in the last section. Their history nights took 29.9 and 24.4 s (`calm`), 33.2 and 29.3 s (`steady`), 37.8 and 33.4 s
(`peak`), and 47.8 and 50.8 s (`crash`); the first of each pair had no history. Errors of the simulator's wall time:

| Settings | No faults | Ten nights | The two slow nights |
| --- | --- | --- | --- |
| 2.5 s per GB, commits of 10 ms, a start of 1 s | −9% | −3% to −19% | −35%, −44% |
| 4 s per GB | −9% | 0% to −16% | −30%, −40% |
| And commits of 40 ms | −5% | +2% to −15% | −29%, −39% |
| **And a start of 1.5 s** | −5% | +4% to −11% | −28%, −40% |
| 4 s per GB, commits of 60 ms | −2% | +5% to −14% | −28%, −39% |

A repeat on new seeds was to validate that fit and the last change. It was abandoned: the hypervisor withheld 70 to 170 CPU-seconds per
failure-free run, which then took 30 to 33 s, and 980 in a `steady` night of 74 s. The benchmarks now record that steal time.

## Two regressions at full size

Simulated, `crash`, `split`, seeds 1 to 16 or 1 to 15.

| Code | Mean | Worst |
| --- | --- | --- |
| Before the changes for replacements | 1.114 | 1.16 |
| With them | 1.138 | 1.201 |
| **The search for an idle worker skips loading ones** | 1.129 | 1.213 |
| **And stages that a rebuild reads are repaired**, and the first bandwidth sample covers two rounds of uploads | 1.126 | 1.164 |

A new worker is always the least loaded, so refusing it stopped all duplicates for 8 s after each join. Four seeds per variant found
that: 1.139 as it was, 1.115 without the rules for new workers, 1.123 without start and warm-up times, 1.128 without the recent pace,
1.138 with 64 uploads in the first sample, and 1.145 when a new leader ignores known exits.

In the two worst nights a burst left a hole in a stage with 10 copies. The rebuild went on into unrepaired stages, where each further
loss, one per 30 s, added a level. It lasted over 500 s.

The p95 table at commit 1ab4dc4 (seeds from 1001) had, for `split` and `shared`: `calm` 1.029 and 1.023, `steady` 1.084 and 1.074,
`shift` 1.073 and 1.053, `peak` 1.084 and 1.072, `crash` 1.156 and 1.126. On other seeds, the current one is 0.002 to 0.015 higher
except on `crash`. Whether seeds, the simulated warm-up or the policy cause that was not separated. At 1ab4dc4, a `crash` night after
five calm ones cost up to 1.35x (4 seeds per profile, constructed statistics), and `gcp-a100` without notices 1.217x in `shared`.

The first real nights, on ext4 at 3a2e317 with S = 425: `calm` 26.9 and 30.1 s (1.24, 1.38), `steady` 35.4 s (1.58), `peak` 63.2 s (2.69).

## The nights that the simulator was fitted to

docs/internals/cost-model.md has the later nights, which validate the fit on new seeds.

    benchmarks/measure_overhead.py --scratch TMPFS --results overhead.json --heap-mb-per-core 1200 --seed 41 --history-nights 2

The nightly pipeline at `large` on 24 one-core workers that share one 32-core VM and 100 GB of tmpfs, at commit bd388bb, after two
earlier nights of the same profile. The failure-free run takes 21.6 s, so the time scale is 416, the store's cap 320 MB/s and the
deadline 34.6 s. The baseline with the cap takes 21.3 s. That disk has no room for the seven times larger input that a time scale of
60 needs. Every night had the right digests. Cells list three seeds.

| Trace | Wall seconds | Overhead | Target | Bill | Copied GB | Simulator's wall seconds |
| --- | --- | --- | --- | --- | --- | --- |
| `calm` | 25.0, 24.8, 22.9 | 1.17, 1.16, 1.08 | 1.05 | 0.30, 0.30, 0.27 | 7, 10, 7 | 22.8, 22.7, 22.6 |
| `steady` | 30.9, 27.7, 28.2 | 1.43, 1.30, 1.31 | 1.15 | 0.36, 0.33, 0.33 | 32, 22, 25 | 30.2, 25.5, 25.4 |
| `peak` | 37.4, 33.8, 48.2 | 1.70, 1.54, 2.20 | 1.15 | 0.43, 0.39, 0.56 | 50, 44, 60 | 34.7, 35.1, 34.6 |
| `crash` | 56.3, 43.5, 73.1 | 2.53, 1.94, 3.28 | 1.30 | 0.67, 0.52, 0.86 | 84, 78, 106 | 50.1, 42.6, 44.0 |

**Every overhead target is missed.** Only `calm` keeps the bill under a third, and only `calm` and `steady` the deadline.

- **Copies.** The workers measure 3.4 to 5 CPU-seconds per GB, and this job writes 52 MB per CPU-second. One copy of everything costs
  about a fifth of the job, against 1.3% in the full-size night.
- **Replacements.** A new worker loses about 4.5 s to its start and to compilation, which is half an hour at this time scale. A 30 s
  notice lasts 72 ms, too short for a drain.
- **The host.** In the last `peak` and `crash` nights all tasks were slow. Other tenants probably took the VM's cores, as they did
  minutes later.

The simulator's times are within 11% for ten nights, and 28% and 40% too low for those two. They use `--copy-cpu 4` and the current
defaults, which were fitted to these nights. With 2.5 s per GB and the earlier defaults, the ten were 3% to 19% too low.

Checkpoints used 35% to 73% of the store's cap while they were pending, with at most 32 uploads in flight; most have files of under
1 MB. On `steady`, 0.2%, 0.7% and 78% of the uploaded bytes were wasted, the last by one checkpoint that the job's end overtook.
