# Elastic tasks on one machine

The question was whether [elastic tasks](elastic-tasks.md) keep 24 slots busy on jobs with little input, and whether they slow the
jobs that are bound by data. All figures are measured, on tmpfs, and the outputs were right, with one gap noted below. No run called for a change to the scheduler.

## Jobs with little input

`measure_scheduling.py --seed 11` on 24 × 1 at commit 0209e00, 1,000 CPU-seconds, on a VM with 32 vCPUs that ran nothing else.

| case | wall, seconds | task seconds | ÷ ideal | splits |
| --- | --- | --- | --- | --- |
| `even` | 43.27, 43.35, 43.36 | 1023, 1026, 1026 | 1.015, 1.017, 1.017 | 49, 49, 50 |
| `scattered` | 44.29, 43.90 | 1031, 1025 | 1.037, 1.028 | 184, 151 |
| `contiguous` | 44.23, 43.95, 43.82 | 1037, 1030, 1029 | 1.032, 1.025, 1.022 | 76, 86, 81 |
| `pipe` | 48.23, 47.38, 47.65 | 1117, 1095, 1100 | 1.057, 1.038, 1.044 | 85, 68, 66 |
| `pipe`, losses | 57.34, 57.42, 56.97 | 1205, 1198, 1192 | 1.256, 1.258, 1.248 | 92, 110, 102 |

- With losses, the time is 1.21, 1.21 and 1.20 times the fastest run without, and the command hashed 1.087, 1.088 and 1.076 times the
  input's lines. The three runs have the same trace, with 36 revocations, and no revocation history.
- The ideal time of `pipe` includes the start of a JVM per batch. Against the command's hashing alone, 43.1 s, the ratios are 1.10 to 1.12.
- The series' time limit ended the third run of `scattered`, so the result of its output checks was not printed.
  The expected output of `contiguous` had taken minutes, because three of
  the reference's chunks held half of the work.
- 0.1.0 ran once per case on the same machine, at 100 CPU-seconds: `even` 6.79 s (1.58 times its ideal), `scattered` 7.19 s (1.68),
  `contiguous` 53.5 s (12.5) and `pipe` 9.95 s (1.55). Fixed costs weigh ten times more at that size, so only `contiguous` is a fair comparison.

Earlier runs on a loaded machine, with seed 7, one each:

| run | without losses, seconds | with losses | command's work |
| --- | --- | --- | --- |
| `pipe`, 8 × 1, 200 CPU-seconds, batches of 40 kB | 33.0 (1.02 times the ideal) | 46.0 | 1.100 |
| `pipe`, 24 × 1, 1,000 CPU-seconds | 61.4 (1.04) | 72.7 | 1.074 |
| 0.1.0, 100 CPU-seconds: `even`, `scattered`, `contiguous` | 8.05 (1.62), 8.51 (1.84), 57.9 (12.0) | | |

The guess that the losses would need a change to `PiecePolicy` was wrong for a cold start. A cluster with a long history without
losses may decide against copies of pieces; that was not measured.

## The same jobs with input digests

The question was whether the jobs stay within 1.10 times their ideal after the [fixes for repeated execution](repeated-execution.md).
`measure_scheduling.py --seed 11 --rounds 1`, three times, on 24 × 1 at commit 9774b2d, 1,000 CPU-seconds, on the same kind of VM. Each
ideal time is that run's task time ÷ 24. Steal is the CPU-seconds for which the VM waited for its host, during the run and its setup.

| case | wall, seconds | task seconds | ÷ ideal | splits | steal |
| --- | --- | --- | --- | --- | --- |
| `even` | 43.96, 44.03 | 1036, 1038 | 1.018, 1.018 | 47, 48 | 29, 49 |
| `scattered` | 44.13, 45.11, 44.46 | 1020, 1041, 1029 | 1.039, 1.040, 1.037 | 175, 181, 181 | 1, 46, 23 |
| `contiguous` | 49.65, 44.63, 43.61 | 1162, 1044, 1023 | 1.026, 1.026, 1.024 | 91, 82, 86 | 227, 45, 0 |
| `pipe` | 54.02, 49.78, 49.14 | 1251, 1159, 1133 | 1.037, 1.031, 1.041 | 72, 71, 71 | 176, 63, 26 |

- Steal raises the task time too. Against each case's least task time, as in the first table, the two runs with the most steal
  are at 1.17 (`contiguous`) and 1.14 (`pipe`), and the other nine at 1.06 or less.
- Against the command's hashing alone (1125, 1061 and 1048 s ÷ 24), `pipe` is at 1.15, 1.13 and 1.12, and was at 1.10 to 1.12. These runs
  cannot separate the cost of the digests from the steal.
- The series' time limit excluded the third run of `even`, the runs with losses, and alternating runs of 0.2.0.
- For the same reason, a wrapper computed the reference for every 13th line only. It also checked that each output had all 100,000 seeds
  in order. The outputs of each case were identical, and those of `pipe` equal those of `even`.

## The nightly pipeline against 0.1.0

`compare_releases.py --workloads nightly --seed 11` at `large`, commit 7873922, in alternating runs. Steal is the CPU-seconds for which the
VM waited for its host, during the run and its setup.

| fleet | 0.1.0, seconds (steal) | new, seconds (steal) | task seconds, 0.1.0 and new |
| --- | --- | --- | --- |
| 24 × 1 | 39.6 (142) | 32.8 (201) | 849, 653 |
| 24 × 1 | 32.4 (162) | 34.4 (227) | 656, 686 |
| 24 × 1 | 25.4 (13) | 24.8 (1) | 533, 507 |
| 8 × 3 | 32.4 (198) | 33.2 (170) | 673, 664 |
| 8 × 3 | 28.8 (95) | 31.4 (165) | 598, 631 |
| 8 × 3 | 22.2 (0) | 22.0 (0) | 468, 454 |

The two pairs on a quiet host are equal within 2%. The new medians are 1% and 9% higher, but in those pairs it had more steal, so the
series excludes only a large regression. A run has 4 to 19 splits. With scratch on a virtual disk, 0.1.0 took 55 to 59 s and commit 5d9250b
56 to 62 s; the cause of that slowdown of both was not isolated. [The suite's runs](shuffle-data-path.md#against-duckdb) are recorded with the data path.

## A second comparison with 0.1.0

`compare_releases.py --workloads sort-spill nightly --shape 8x3 --seed 11` at commit 5f500fd, three alternating runs on tmpfs with under 6 s
of steal each, and equal digests. The ranges overlap, so this excludes only a large regression.

| Job | 0.1.0, seconds | 5f500fd, seconds |
| --- | --- | --- |
| `sort-spill`, 40 million rows, 2 × 4 | 9.69, 6.74, 6.57 | 6.37, 7.28, 6.36 |
| Nightly pipeline at `large`, 8 × 3 | 27.08, 23.17, 23.36 | 22.86, 20.91, 27.08 |
