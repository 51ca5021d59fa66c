# Idle slots

## Problem

The goal is that slots are busy for 90% of a failure-free run. They are busy for 87% to 88%.

## Profile

Measured from the workers' attempt logs: `large` on 24 × 1, default policy, one run of 25.1 s on a quiet machine (c10eb77). Of 603
slot-seconds, 44 had no task, and 35 had only tasks that were still fetching or uploading. By the stage that the slot ran next:

| Next stage | No task, slot-seconds | Fetching, slot-seconds |
| --- | --- | --- |
| The first source stage | 5.7 | 5.4 |
| `14-15 placements` | 2.7 | 3.5 |
| `19 fragments` | 3.5 | 2.2 |
| `10 hits` | 2.0 | 2.2 |
| The other 58 stages, at most 3.6 each | 28.2 | 22.0 |
| None: the end of the job | 2.0 | |

So the job's start costs 0.46 s, and each of the 62 stages about 45 ms: the previous stage's tail, the replication of its digests, and
the first fetch. The goal needs about 20 slot-seconds, and no single row has them. With 8 workers and a third of the input, one run on
a loaded machine had 89.6%.

## Options

Measured on the quiet machine, in rotation, seed 1, with identical outputs. The rules are in commit 2e16603.

| Rule | Busy slots, % | Wall, seconds |
| --- | --- | --- |
| **One queued task per two slots, except in a stage's last wave** | 86.4, 88.0, 87.3 | 26.6, 24.8, 24.2 |
| Queue in the last wave too | 88.1, 87.5, 88.1 | 24.1, 26.8, 22.9 |
| Queue twice as many while over 1.5 waves remain | 86.7, 86.4, 87.2 | 24.7, 23.7, 23.5 |
| Never queue a side branch's task while a more urgent stage runs | 87.5, 86.6, 86.5 | 23.9, 24.3, 23.0 |

The guess was that tasks of 20 ms outrun a queue of one. They do not: the differences are within the noise, so the rule stays.

## Next

Lease a consumer's first tasks during its input's tail, so that they fetch early and only their results wait for the digests. That
needs the consumer's layout before its input's size is final. A narrow consumer already has it; a shuffle would need a layout that is
derived from a fixed prefix of the input's partitions.
