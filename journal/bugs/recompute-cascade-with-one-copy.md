# A chain of rebuilds did not end while its stages kept one copy

Found by the maintainers on 100 machines, where the nightly pipeline was unfinished after 520 s under `peak`. That run could not be repeated, so its cause is inferred from the runs below.

- **The 830 rebuilds per stage** are no error of the expected value of 3 s. The trace has 7 losses in its first hour, when one copy is chosen, and then a burst of 51 during stage 8.
  That burst alone takes half of about 1,000 partitions, and each later loss adds its share.
- **Cause:** behind the frontier, a stage never got more copies than were chosen for its first run, and none while the network had no spare capacity. During a rebuild, each loss therefore reopened
  every level with one copy. The model is linear in the loss rate, but such a chain closes only in a gap between losses.
- **Fix:** `CopyPolicy` measures how long a stage's lost partitions have blocked its readers. Whenever that has cost as much as the stage's whole chain and one copy, it adds a copy, up to four.
  This needs no estimate of the loss rate. That estimate was a tenth of the true rate at the highest rate below, where losses are taken for bursts.
- **Cost:** copies slow a rebuild that would have ended anyway, by 11% in the first simulated row.
- **Test:** `RebuildCascadeTest`.

## Simulated

`spotline simulate --network overlay --job-report benchmarks/fleet/nightly-100-profile.json --workers 100 --cores 1 --time-scale 57 --store-bandwidth 547 --link-bandwidth 30 --copy-cpu 30 --fetch-cpu 27 --connection-cpu 20ms`,
with the trace of `spotline trace peak --seed 7301 --burst-jitter-s 1000`. One run each.

| Losses after the burst | Before | After |
| --- | --- | --- |
| The trace's | 2,301 rebuilds, 359 s | 2,209 rebuilds, 398 s |
| 40 per model hour without notice, as in the spike, but lasting | 18,415 rebuilds, **unfinished after 1,500 s** | 3,128 rebuilds, 578 s |

## On real processes

`spotline demo` with 48 workers on 10 cores of a loaded machine, 4 million pairs and S = 150. The losses of 96 slots were mapped to those 48, for about the same losses per stage.
Loopback copies are cheap, so the unchanged builds chose two or more. The other rows use a patched leader that sees 12 times the traffic's CPU time, and chooses one copy as the machines did. Rebuilt partitions, one run each:

| Copy cost | Losses after the burst | 0.3.0 | Before | After |
| --- | --- | --- | --- | --- |
| Measured | The trace's | 165 | 144 | |
| 12 times | The trace's | 478 | 435 | |
| 12 times | 30 per model hour | | 475 | 512 |
| 12 times | 60 per model hour, until 400 s | | 2,636, stopped unfinished at 360 s | 2,184, finished only after the losses had ended |

**The fix does not help in the last row.** A worker lasts 19 s there, including its start, and `copies-3` was also unfinished after 300 s.

## The fleet controller's seeds

The command in [fleet-controller.md](../fleet-controller.md#not-solved-recoveries-that-stall) already ended before this fix: after 10,534 s with seed 1008, 10,265 s with 1009, and 10,277 s with 1001.
The fix does not change the time of seed 1008.
