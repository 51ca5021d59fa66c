# The grid shuffle

## Problem

On 800 machines under `crash`, release 0.2.0 took 2.8 times the ideal time, and its workers were idle for 36% of the night. Each task
fetched from every worker, a result had one holder until its copy arrived, and a worker was lost every 1.1 s.

## Design

Workers hold positions in a grid. A producer cuts each file of a shuffled stage into one *stripe* per column, adds Reed-Solomon parity, and
sends these *shards* to the *relays*, the workers of the next row and a few after it. A consumer reads its column from one relay per row.

The leader keeps one invariant for a stage in use: **each file has one whole holder, and each of its shards is on the relay of its cell.**
Two steps restore it. A holder sends missing shards, and a file without a holder is decoded on one worker, which becomes its holder.

| Choice | Reason |
| --- | --- |
| Decode as soon as a producer is lost, not only when a stripe is missing too | It moves the lost share of a stage once: 1.4% per stage at 800 workers (computed). Every later repair, upload and fallback read then has a holder, and needs no code of its own. |
| The lease names the relays, and the report names those that acknowledged | A producer keeps no grid, and a stale row costs one repair. |
| A shard is found by task, digest and index | Stripes of attempts that were never accepted are never read, and need no deletion before the stage's. |
| The leader's record of shards can be too optimistic | A reader falls back to the holder, and a failed decoding makes the file lost. No result and no progress depends on a stripe. |
| Burst protection is more parity on the same codeword | Parity shard i does not depend on the number of shards, so the repair step also widens a code. |
