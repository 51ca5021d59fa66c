# The scheduler's structure

## Problem

One state machine must serve the real leader and the simulator, hold 1.15M partitions, and recover lineage thousands of stages
deep without recursion or quadratic work.

## Decisions

- **One output per stage.** A stage with several outputs saves one decode per extra consumer, but its file would be copied,
  checkpointed and evicted as a whole: the 2.6 GB `unique_pairs` would carry the 3.5 GB `seeds` with it. Not built. The price is
  that the nightly pipeline has 62 stages.
- **Readers never read checkpoints.** Reading shuffle ranges from the store costs maps × reducers requests (655M for one
  full-size stage). A lost partition is restored whole to a worker instead, which costs one request and only the lost bytes.
- **Task counts from total bytes.** Coalescing buckets by their measured sizes would send maps × buckets numbers to the leader.
  Hashing makes buckets even, hot keys aside, so the total is enough. The count grows with √bytes, which keeps blocks near 32 KiB.
- **Demand is counted, not searched.** A partition has a count of narrow demands, and a stage a count of wide ones. Changes spread
  through a queue. A pass over all stages after each loss or completion would be simpler, and quadratic in depth.
- **Fetching takes no slot.** The alternative, blocking in a slot and preempting for rebuilds, throws away what was fetched.
  Because blocked attempts are free, all levels of a rebuild can be leased at once.
- **Location tables name two holders, and change only on loss.** A delta for every new copy would be 25,600 × 1,000 messages per
  copy of a stage.
- **The protobuf messages are the events and commands**, so there is no second model to keep in step.

## What the random simulation found

The first version failed 37 of 30,000 random schedules, none of them among the 400 that CI runs.

| Seeds | Fault | Fix |
| --- | --- | --- |
| 22 | A worker back from a pause had an attempt that nothing needed. It was duplicated as a straggler, and the duplicate rebuilt stages behind a saved checkpoint. | Attempts that are not required are cancelled and never duplicated. |
| 15 | One partition was 20-40% of a disk. Every worker stayed below the eviction threshold and had no room, so the job stalled for good. | A worker with two transient failures in a row evicts down to 30%. |

Two more came from other runs:

- **Eviction turned off repair.** To avoid a loop of evicting and copying again, one eviction marked the whole stage as not to be
  copied. After a burst the old workers are full and the new ones empty, so every stage was marked. A simulated `crash` night with
  `copies-3` had not ended after 33 minutes of CPU, and its profile was rescans of full disks. Now the share at which a disk
  accepts a class of copies lies below the share at which it evicts them, so no flag is needed.
- **Small uploads starved the output.** With few bytes in flight the leader ran 32 uploads, also when it should have yielded. Under
  a 58 kB/s cap the last sink never finished. The wider window now needs quick uploads and no blocking traffic.

## Waiting for workers after a change of leader

A new leader cannot tell a dead worker from one that has yet to register, and running too early repeats finished tasks. It waits
until the previous leader's worker count is back, or for the grace period. In a burst that count never comes back. In the
simulation of the `large` job on 24 workers (a 27 s job, mean of 12 `crash` nights) the overhead was 1.88-1.95. Ending the wait
after a tenth of the grace period without a registration, only if the previous leader had just seen losses, gave 1.64. That
run also had the retuned copy policy, which by itself moves this figure by less than 0.08.
Since then the leader waits for worker ids, and learns of exits through [standby connections](failover.md).
