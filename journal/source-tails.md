# The end of the first stage

## Problem

Without faults on 400 machines (9c1b603f), the first stage took 20.4 s although 95% of its tasks had ended after 15.1 s. The next stage's first fetches took 6.6 s in the median and up to 11.8 s, against 1.1 s on 484 machines.
Two workers had about 480 slow requests each. The suspects were those machines, and the changes after d23f8390.

## Files without stripes

**It was an older fault of the engine, which slow machines made visible.** A source stage gets its grid after its first results, at 3 to 4 s, when each worker already has two leases without relays. Such an attempt reports its
file at once, and the leader orders its stripes afterwards. If it is among the stage's last, the readers find no stripe, and all 400 connect to its worker.

| Run | Stage's end | The last workers with such a lease, and their end | Their slow requests | Next stage's median fetch |
| --- | --- | --- | --- | --- |
| 400, no faults | 20.6 s | 20.6, 20.1, 18.3, 17.6 s | 489, 475, 294, 334: the four highest counts | 6.6 s |
| 400, `crash` | 17.5 s | 17.3 s | 597: the highest | 3.5 s |
| 484, `crash`, dd175781 | 16.3 s | 16.3 s | 730: the highest | |
| 484, no faults, dd175781 | 14.7 s | 14.4 s | 158 | 1.1 s |
| 484, `crash`, d23f8390 | 16.5 s | 15.3 s | | 0.9 s |

The counts cover the whole job. The two worst machines had no idle time in the first stage, and lost 18% and 33% of it to steal. Under `crash` they were not late, and had few slow requests.
Two quarantines for broken links fell into that wait. The two for slowness came at 154 and 206 s and are unrelated; one of those machines was quarantined under `crash` too.
The run of 3b3989e0 had [the same symptom](tails.md#on-400-machines).

| Option | Verdict |
| --- | --- |
| **The leader sends the relays to the running attempts when it creates the grid** | They then wait for their relays like all others. |
| Choose the layout before the first lease | The output's size is unknown then. |
| Readers wait for any missing stripe | After a relay's loss, reading from the holders is faster. |
| The stage completes only once its stripes are stored | It needs a timeout of its own, and adds a round trip to the barrier. |

The expected gain is the excess of the median fetch: 5.5 and 2.5 s in the two runs on 400 machines, and nothing in the two on 484 with a fetch of about 1 s (computed). The simulator does not show the fault.

## Slow workers with two tasks

A queued source task was never moved, and a running one was duplicated after 0.5 s plus 2.5 times the mean. `SourceTailRule` now duplicates the last 5% of short source tasks: one that has run for 0.5 s more than
the mean, and one that is queued while all of its worker's slots compute. An attempt beside a free slot waits for the store, and gets no duplicate by this rule.

Computed from eight traces, if a duplicate takes as long as those of its run, and at least 1 s:

| Run | Gain | Duplicates |
| --- | --- | --- |
| 400 machines: no faults, `crash` | 3.6, 1.6 s | 28, 24 of 1,012 tasks |
| 484 machines, three runs | 0, 0.1, 0 s | 3, 20, 25 |
| 100 machines: no faults, `crash`, 144 GB | 1.9, 0.9, 3.2 s | 2, 7, 23 |

Starting at the last 10%, and after half the mean, would gain at most 0.7 s more for up to three and a half times the duplicates. Prefetching one task at a time was not built: the slowest workers had no idle time to use.

## On the emulated fleet

Measured and time-scaled, `run_local_fleet.py --workers 64 --run name=ends,policy=lineage,wait_us=60`, with equal outputs. It is one run each at different loads of 70 to 170, so it shows the mechanism and not a gain.

| Build | Attempts that preceded the grid and ended after it | Of these, waited for relays | First stage | Next stage's fetch: median, longest | Input read |
| --- | --- | --- | --- | --- | --- |
| 1856df2f | 47 | 0 | 17.8 s | 2.1, 4.6 s | 254.9 MB |
| With both changes | 47 | 47 | 15.0 s | 1.7, 3.4 s | 256.0 MB |
