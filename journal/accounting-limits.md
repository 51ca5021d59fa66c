# What accounting can know

## Problem

Release 0.4.0 listed five wrong reports of time or state. The rule for all of them: a leader records every time that it observes, with its unit, until
the job's end is committed. A reply shows only what no later leader can revoke.

| Case | Under that rule |
| --- | --- |
| `withCores` changes before `--resume` | Fixed. The times lacked their unit, so `StageCompleted` has the core count. |
| A failure waits for its output after `recover` | Fixed. Accounting skipped an ending job unless one of two exceptions held. The condition is deleted, since the state machine already gives an end the times of a record that overtakes it. |
| A worker is cut off when its job fails | Not observed |
| A store outage | Observed, but revocable |
| A fenced majority without the store | Not observed |

## Why the last three have no fix

Each has two executions that give the leader the same inputs, and need different replies.

| First execution | Second execution | Considered |
| --- | --- | --- |
| The worker died before its lease arrived. | It got the lease, was cut off, and ran the task. | Counting each unconfirmed lease makes the first report wrong instead. Waiting for the worker timeout covers only shorter partitions, and delays each cancellation. A later correction breaks the promise that a final report never changes. |
| The outage ends, and the leader logs its times. | All disks are lost first, and `recover` continues from the store. | Showing the replicated times makes them decrease in the second execution. Billing the recorded fleet for the gap after a recovery is wrong if that fleet died at the start of the outage. |
| The store is down, so the job must be `stalled`. | The store is unreachable only for this group, and a successor has ended the job. | A lease refuses all replies in each long outage. A notice from the successor does not cross the same partition. |

The full arguments are in [compute time](bugs/compute-time-counted-twice-or-omitted.md) and [fenced groups](bugs/fenced-group-acts-on-stale-state.md). None of these
affects an output. docs/reference/guarantees.md states the assumptions, and the three tests remain expected to fail.
