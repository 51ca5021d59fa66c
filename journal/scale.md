# The first runs on many machines

Measured, one run each, with `benchmarks/fleet/run_night.py` on one-core VMs whose network costs 3 to 7 CPU-seconds per GB on each
side. There were three coordinators and one store machine per ten workers. The input was generated by a job: 1.58 GB for 20 workers
and 15.8 GB for 200. All runs of one size gave the same output digest. The traces were time-scaled; the scale and store cap of each
run were not kept, so the overheads are indications, relative to the fastest failure-free run.

| Workers | Night | Policy | Wall | Billed worker-seconds | Overhead | Revocations | Recomputed share | Copied |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 20 | no faults, 4 runs | `lineage` | 49.4 to 53.6 s | 988 to 1,073 | | | | |
| 20 | `peak` | `adaptive` | 137.6 s | 2,610 | 2.6 | 25 | 30% | 22 GB |
| 20 | `crash` | `adaptive` | 164.7 s | 3,016 | 3.1 | 55 | 30% | 27 GB |
| 200 | no faults, 2 runs | `lineage` | 87.6, 93.0 s | 17,527, 18,591 | | | | |
| 200 | `peak` | `adaptive` | 249.0 s | 48,146 | 2.7 | 352 | 17% | 402 GB |
| 200 | `crash` | `adaptive` | 331.2 s | 63,080 | 3.6 | 695 | 23% | 669 GB |

Per-worker throughput at 200 is 56% of that at 20, against a target of 80%. Task time per worker is the same at both sizes (31 to
33 s), so the loss is outside the slots, which are busy 37% of the time at 200 and 65% at 20.

Under faults, copies dominate. The workers declared 23 CPU-seconds per GB, which makes 402 GB cost 9,200 of the 30,600 extra
worker-seconds. The simulator's 2.5 CPU-seconds per GB do not describe this network.

Not run: more than 200 workers, and `lineage` and `checkpoint-all` under a trace.
