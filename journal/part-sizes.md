# The number and size of a task's parts

## Problem

On 400 machines under `crash` (9c1b603f), 28 tasks had over 40 attempts and the worst 128, rebuilds aside. A tenth of the short ranges computed for under 13 ms. The known issue blamed new JVMs and stalled
machines alone. The exported attempts show two causes, and the first needs neither.

| Task | Attempts | What happened |
| --- | --- | --- |
| 20/404, a retry of 7 s on a warm worker | 92 | A split was limited to √(remaining ÷ 20 ms) parts, but on an idle fleet each had the minimum of 75 ms. So the task was released in several rounds, for 1.5 s. |
| 39/121, on a new JVM, with a range of 4.6 s | 128 | A short range that stalls may be estimated at twice a whole task, which allows 25 parts in each round. The trace has such rounds, but not their estimates. |

## Options

| Option | Verdict |
| --- | --- |
| **Parts of at least √(work × 20 ms)** | Kept. The allowed parts can then take the whole range in one round. It had been [tried for speed](busy-workers.md#the-end-of-a-stage). |
| Bound a short range's *forecast* by its expected time and its age | Built and replaced. The leader then also took its slot for nearly free, and the simulated tails grew by about 1 s. |
| **Bound only its *work*, which sizes the parts** | Kept. A range below 1.5 s has at most twice its expected work, or four times its age since the lease or the last split. |

## Results

Measured on 3 local workers of 48 slots, at a load average of 70 to 120, with alternating builds, three unused seeds and equal outputs. One stage has 6 tasks over 400,000 stored records, whose function sleeps
for 120 s in all. *Empty* parts computed for under 30 ms.

| Records | Seconds before | After | Empty parts before | After | Most attempts of a task, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| Equal | 2.0, 2.3, 2.1 | 1.7, 1.9, 1.7 | 0, 8, 0 | 0, 2, 0 | 131, 102, 69 | 91, 86, 124 |
| About 8 take 1 s more | 2.7, 3.4, 3.4 | 2.5, 2.2, 2.1 | 258, 422, 386 | 108, 92, 127 | 156, 228, 320 | 83, 59, 111 |
| 1,000 adjacent ones take all the time | 3.5, 2.9, 2.7 | 2.8, 2.7, 2.4 | 705, 560, 445 | 571, 347, 291 | 279, 241, 317 | 267, 162, 156 |
| One thread in 24 is 80 times slower | 3.8, 3.1, 2.9 | 2.6, 2.2, 2.3 | 667, 409, 340 | 122, 210, 134 | 434, 263, 179 | 120, 176, 151 |

On three other seeds, the first rule alone left 23% fewer empty parts in the last three cases together, and almost none fewer in the third. One run of 32 s was a fault of the benchmark: an interrupted sleep was carried over to the thread's next attempt.

Simulated wall seconds with `--network overlay --copy-cpu 30 --fetch-cpu 27 --cold-start 3s`, and on 400 workers `--connection-cpu 20ms --election-delay 1s`. *After* includes the [changes to the first stage](source-tails.md).

| Job and night | Seeds | Before | After | Tails before | After |
| --- | --- | --- | --- | --- | --- |
| Weighted, 400 workers, `steady` | 3 | 349.0 | 347.4 | 32.8 | 31.0 |
| The same under `crash` | 8 | 414.4 | 414.6 | 35.9 | 36.0 |
| Data-bound, 100 workers, `peak` | 3 | 360, 334, 330 | 370, 347, 302 | 22.4 | 20.9 |

**So the main job is no faster in the simulator,** which has hardly any empty parts. Its tasks with over 40 attempts fell from 29 to 11 under `crash` (3 seeds); the worst ones examined were long tasks on an idle fleet.

## What remains

A task can still get over 100 attempts. Each slow range is found only by splitting it, and most of its parts are then empty. Only a hard limit would prevent that, and it would leave the slow records undivided.

## A head and the copies of its pieces

The leader named a piece's holders to the head once, and again only if the first was gone. A later copy was never named, so the head could not leave a slow or quarantined holder. It now gets
each change of the two named holders, and its fetch continues with what it has. Tests cover this; no gain was measured. A short task's pieces have no copies, so their head still waits for their only holder.

## Tried for the tails under `crash`, without a gain

In the measured nights, the last head of a stage needed 7 and 12 s in all after its last piece, mostly on new JVMs. Simulated figures are for `steady` on 400 workers, 2 seeds, where one night varies by 3 s.

| Idea | Evidence |
| --- | --- |
| Lease a range in the grid column of its extracts' holder, where connections exist | 347.0 s against 347.0 s. A range's fetch fell from 42 to 36 ms. |
| With that, heads on new JVMs aim to end 2 s early | 347.6 s. Their pieces still end with everything else, and are gathered afterwards. |
| Do not divide the stages with tasks below 1.2 s | Computed from seven traces, with each part's time added to its head: six are 0.6 to 6.4 s slower, and one is 0.6 s faster. |
| Price a join's range by its holders | Not built. A hash join writes no extracts, so on 400 machines 750 ranges of stage 77 each read 149 files from their holders, and the slowest waited 5 s. On 100 machines the connections existed and such a fetch took 0.05 s, so a price per request would lengthen those tails. The leader does not know which connections exist. |

Not tried: a head that connects to its parts' workers while they compute, and extracts of whole buckets for hash joins. Either might save 2 s on 400 workers (an estimate).
