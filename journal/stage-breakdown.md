# Explaining a stage's time

## Problem

On 800 machines, 0.2.0's workers were idle for 36% of a bad night, and its reports could not say what the last tasks of a stage had
waited for. Such a run costs hundreds of core-hours, so one must be enough.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who measures | The scheduler, from the events that it already gets. The simulator therefore gives the same figures. | A ledger in the simulator alone, as in the study of the grid shuffle: it explains no real run. Workers' own timers: a revoked worker takes them along. |
| How | Slot counts by state, integrated at each change. A job or stage takes the difference of two readings, so time costs nothing per job. | Sampling, which misses short stages and costs O(workers) per sample. Not built. |
| Stages across a failover | A completed stage goes into the job's `history` record, and up to 8 running ones into `accounting`. | Soft state: `crash` kills the leader in the stages that matter most. |
| All attempts | A ring of 300,000 on the leader, served in pages by end time. `report --wait` follows it across leaders. | Raft records, which would grow by megabytes. Objects in the store, which need a retention rule and share its cap; this remains the way to get a complete export after the job. |

The workers send two further events: the start of an upload, which the leader otherwise takes for computing, and the holder of the longest
request of a slow fetch.

## Cost (measured)

`load-test` with 1,000 workers, `--task-time 70ms` and 14 to 16 stages, on a 32-core VM at a load average of about 32: 9,669 completions
per second on 2.1 leader cores, inside the range of the earlier runs. In a profile of 15 s, the ledger had 38 of the leader's 530 samples
in Java code, and of the scheduler's 276. Nearly all were at lookups of cold objects, 7 of them lookups that the scheduler repeats next.
There was no alternating comparison with 0.2.0. A full ring takes 59 MB.

## What went wrong

- The first version compared each late attempt with the mean of all attempts. Released ranges are short, so every first attempt seemed slow.
  First attempts now have their own mean.
- In the simulator, tasks of about 0.1 s showed 33 s of computing instead of 53 s, because events arrive every 100 ms and leases follow a
  pass at once. With 100 times the data, the figures agree within 3%.

## First results (simulated)

ReduceChain on the `overlay` network under `crash` (seed 7411, S = 13.1), at commit bea9e86. Wall seconds:

| Workers | Wall | Compute | Rebuild | Fetch | Output | Lost input | Tail | of it fetching | Absent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 100 | 678 | 538 | 18 | 27 | 1 | 1 | 31 | 6 | 59 |
| 800 | 1,127 | 548 | 31 | 138 | 7 | 61 | 277 | 121 | 62 |

HashChain takes 684 s on 100. The simulator has no model of a combiner, so the two jobs differ there only by their profiles.

## ReduceChain

A reduction that merged payloads would shrink the work in each stage, and one that expanded a frequent key again would give a single key
several slots' work. Its output could also be checked only by repeating all 45 stages. So each row keeps its key, and sends a small amount
to a second key with Zipf's law. On five one-core VMs, its stages took 98% to 99% of HashChain's task time, with bytes within 1% (measured).

`benchmarks/fleet/reduce-chain-100-profile.json` is derived: the bytes of a 45-stage run on 4 local slots × 25, and the task counts and
0.985 of the task times of HashChain's run on 100 machines with 0.1.0.

## Time between runs (measured)

On one-core VMs a worker listened again 2 to 3 s after a job's end, but three coordinators on one core took 30 s to form a group. The next
run's coordinators therefore start during the current run. From one job's end to the next submission, that took 13 and 20 s with a one-core
client and one coordinator, against 37 to 42 s before with three.
