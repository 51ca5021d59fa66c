# Prefetching across the stage barrier

## Problem

A stage's tasks are leased after its inputs' digests are committed. Workers that finish early are idle until then, and afterwards all
fetch at once while no slot computes.

## Design

The leader sends idle workers hints (`Prefetcher`, `PrefetchPlan`) and the locations of the results so far. A worker starts an ordinary
fetch at a lower priority (`Prefetches`), the leader later leases that task to that worker, and the attempt adopts the fetch.

| Choice | Reason |
| --- | --- |
| A hint is no attempt | No result can depend on an uncommitted digest, and failover, accounting and retries do not change. |
| A registration drops prefetches, and adoption checks that no digest has changed | The next leader can commit other digests for a nondeterministic stage. |
| Rows without a result are unknown, not digest 0 | A lookup by another digest deletes the local file. |
| Hints start once the layout is the same for missing results 15% smaller and larger | A wrong layout wastes every byte. |
| A round must move 256 KiB per task and extra request, and halve what is unannounced | A request costs about as much as 100 KB on the test fleet. Extra requests are at most the missing results, so a late round is cheap even with small slices. |
| The round after the last result is skipped above 200,000 table rows | It hides only the commit, and sending the tables would take longer. |
| Only workers with an idle slot get hints | On one core, fetching slows the tail that all wait for. |

## Results

Simulated wall seconds, without faults, `lineage`, with divided tasks. *Rounded* task counts have 8 steps per doubling, which makes the
layout predictable earlier. *Busy* also gives hints to workers without an idle slot. One run each; the simulator is deterministic.

| Job and fleet | No prefetch | **Prefetch** | Rounded, no prefetch | Rounded, prefetch | Rounded, prefetch, busy |
| --- | --- | --- | --- | --- | --- |
| HashChain, 100 × 1, `overlay` | 567.8 | **556.9** | 568.2 | 562.5 | 563.7 |
| Nightly pipeline, 144 GB, 100 × 1, `overlay` | 166.1 | **161.0** | 167.5 | 160.2 | 165.1 |
| An eighth of the default scenario, 100 × 8 | 8,186 | **8,175** | 8,189 | 8,166 | 8,154 |
| The default scenario, 800 × 8 | 9,768 | not run | not run | 9,759 | not run |

Prefetching gains 2% to 3% where stages are short, and 0.1% at full size. The guess that the barrier is a large cost was wrong once
tasks are divided: the tail leaves little idle time, and on one core a fetch costs CPU time whenever it runs.

**Rounding was built and removed** (commit "Prefetch the next stage's input, with rounded task counts"). With prefetching, its effect is between 1% slower
and 0.5% faster, and it would change samples, `pipe` batches, floating-point sums and part files of most jobs. Without it, a large stage's
layout is known only near its last results.

Measured: the nightly pipeline at `large` on two clusters of 8 × 1 at the same time, on a 32-core machine with a load average above 130.
All digests matched. Seconds with and without prefetching:

| Pair | Until the last stage before the sinks | Wall time |
| --- | --- | --- |
| 1 | 43.9, 44.3 | 47.7, 45.7 |
| 2 | 35.8, 39.4 | 43.9, 41.8 |
| 3 | 47.4, 46.9 | 49.6, 50.6 |

This shows no gain or loss beyond the noise. In the first two pairs the cluster with prefetching started 2 to 3 s earlier and both ended
within 0.7 s of each other, probably because their stores waited for the same disk.

## Not built

- Prefetching broadcast inputs, and tasks with a narrow input.
- Hints for a stage's later waves. A queued task already fetches ahead there.
- The simulated worker has no memory budget. A real one ignores hints beyond its fetch budget.
