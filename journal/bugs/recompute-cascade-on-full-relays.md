# Relays filled with uncounted shards, and a chain of rebuilds never closed

Found by an independent tester (a model) of recovery, on nine real workers and in the simulator:

```sh
spotline simulate --job-report benchmarks/full-size/hash-chain-profile.json --data-scale 2200 --ideal-time 8000s --sample 8 \
    --trace crash --seed 3 --disk-budget 200g --time-limit 20000s
```

No stage completed from 7,646 s to the limit.

- **Cause:** The leader derived a disk's use from the codewords that it knew. Shards of former cells, of cancelled attempts and of lost files were missing from that sum,
  after a change of leader or a worker's pause. At 7,200 s it counted 13.7 TB of a true 14.9 TB. It kept choosing relays that refused shards, evicted nothing there, and gave up
  on each file after three sends. Two thirds of the files in use then had one holder and no decodable shards, so every loss opened holes in each level.
- **Fix 1:** Workers report the size of their shards by stage, and the leader takes the larger of that and its own count. Above half of the budget, it first evicts the shards of
  stages in which the worker has no cell. Counting each path in the leader was the alternative, but shards of cancelled attempts are never reported to it, and 93d4df9 had already closed one such path.
- **Fix 2:** A file whose shards cannot be decoded, and cannot be sent, gets a second whole copy. This also covers a full shard index, broken links and too few relays.
  Moving a cell after refusals was not built: a sender's own broken links would evict good relays.
- **Result (simulated, one run each):** The night ends after 13,737 s with fix 1, and after 15,006 s with both. The runs diverge after the burst at 8,195 s, which
  in both loses more than the parity that such disks hold, and rolls back 16 stages to the last checkpoint.
- **A second cascade,** found by the maintainers with seed 11, survived both fixes. The surviving halves of all later levels counted as in use, and kept their shards. Under pressure the leader
  evicted the lowest stage in use first, which is the level being rebuilt. One hole there reopened ten levels, all unprotected. On 48 real workers with disks of 20 MB, the same survivors left no room for the
  restore at all, and the job stayed stalled after the replacements had arrived.
- **Fix 3:** A stage that waits for two or more levels loses its shards first, is not repaired after that, and loses its files above 90% of a disk. The level after the rebuilt one loses files only on a
  full or failing disk. Such a loss adds tasks but no level. Evicted relays become eligible again when a stage's repair resumes. Seed 11 then ends after 12,500 s.
- **Cost:** One small event per relay every 2 s while its shards change. The report's `parity_count` is still the chosen parity.
- **Tests:** `RebuildSpaceTest`; `GridTest.evictsReportedShardsThatBelongToNoCodeword` and `copiesAFileWhoseShardsTheRelaysRefuse`; `ShardSendingTest.relayRefusesShardsBeyondItsShareOfTheDiskUntilADeletion`.

## Checks after the three fixes

Simulated wall seconds of that command with other seeds; `A` adds `--autoscale --deadline 6h`. One run each.

| Seed | 11 | 12 A | 17 | 20 | 18 A | 13 | 19 | 14 A | 15 | 16 A | 3 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Disk, GB | 200 | 200 | 200 | 200 | 220 | 250 | 250 | 300 | 350 | 400 | 200 |
| Seconds | 12,500 | 11,305 | 9,791 | 10,193 | 13,737 | 9,788 | 10,015 | 10,335 | 9,979 | 10,210 | 13,508 |

On 48 real workers with 20 MB of disk each, a chain of 45 stages of 250 MB lost half of its workers and its leader at stage 15. It was stalled until the
replacements started 240 s later, and completed with the right rows after 685 s (one run, on a loaded machine).

## Checks with [added copies](recompute-cascade-with-one-copy.md)

The same command at commit f99ff7c1, with ten new seeds. All nights complete. One run each; seed 3 took 9 minutes to simulate, and the others 2 to 5.

| Seed | 3 | 31 | 32 A | 33 | 34 A | 35 | 36 | 37 A | 38 | 39 A | 40 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Disk, GB | 200 | 200 | 200 | 220 | 240 | 250 | 280 | 300 | 330 | 360 | 400 |
| Seconds | 15,739 | 10,333 | 12,935 | 9,906 | 10,319 | 10,123 | 10,092 | 10,430 | 9,718 | 10,361 | 10,096 |

At commit d18d330c, seed 3 ends after 13,086 s, and seed 32 A after 12,977 s.
