# Which protection a burst uses

## Problem

On 400 one-core machines under `crash`, release 0.5.0 took 451 s for a bill of 0.384, and copied 299 GB for 79 GB of partitions. The targets are 390 s and a third.
**They stay missed.** The changes below gain about 2 s and 5% of the bytes.

## Every byte of that night (measured, time-scaled)

The bursts came in stages 8 and 26. The split of the shards against bursts is computed from each stage's size and parity count, because a new leader counts a repair as a first send.

| GB | Sent as | Read by |
| --- | --- | --- |
| 56 | Stripes, as without faults | Their consumers |
| 19 | Stripes again after the first burst, half of them of the rebuilt stage 7 | Consumers and later decodings |
| 15 | First parity | Decodings after single losses, about a twentieth of each |
| 55 | Shards against bursts of stages 5, 8, 17 and 20 | 10 GB of decodings after the bursts |
| 56 | The same of stages 4, 12, 13, 38 and small ones | No burst came while they were in use. |
| 28 | Those shards again after a burst | Nothing: no second burst followed. |
| 35 | Repairs and decodings after single losses | Partly |
| 15 | Decodings and repairs after the bursts | Consumers, partly |
| 9 | Repairs of stages that only a rebuild would read | Nothing |
| 10 | Whole copies, pieces and discarded files | Rarely |

**No code failed.** Of the 903 rebuilt partitions, 771 were runs of stage 7 and 129 of stage 6, the two inputs of the running stage. Both had only the first parity, by choice:
shards for stage 7 take 21 GB, or about 4 s, and save about 17 s in the quarter of the nights whose burst meets it.

A second night (448 s, 326 GB) showed three errors that are no trade-offs:

- A checkpoint of 39 MB on new connections gave the store's speed as 10 MB/s instead of 125. No large checkpoint started for 345 s, so nothing corrected that.
- Stage 12 relied on the codes of its inputs and got three copies, 23 GB. After the burst it got a code as well.
- 160 tasks waited 14 to 30 s for 10 GB of decodings, while the survivors moved 65 GB.

## Method

All further figures are simulated mean wall seconds of the weighted pipeline under `crash`. The standard error of a mean is 2 to 4 s, but nights with one seed are strongly correlated.
A patch that is not committed let workers report only a part of their traffic's CPU time, as real ones do.

| Options | Per copied GB | Reported | Bill on 400 × 1 |
| --- | --- | --- | --- |
| [*Fitted*](bill-under-crash.md) | 30 s | 70% | 0.349 |
| *Expensive*, for trying designs; 35 s and 60% on 48 × 8 | 60 s | 37% | 0.375, against 0.384 measured |

| Billed seconds per worker, *expensive*, 5 to 20 nights | 400 × 1 | 48 × 8 |
| --- | --- | --- |
| No faults | 328 | 295 |
| Single losses, without protection against bursts | 371 | 315 |
| With that protection, but no burst | 390 | 324 |
| With both bursts | 446 | 355 |
| What the target allows | 398 | 338 |

**Even free protection against bursts would miss the target on 400 workers**, with about 420 s. Single losses cost 43 s, of which 21 s are tails that mostly end on a new JVM. Each burst costs 28 s although the codes hold.

## Designs

| Design | Fleet, nights | Without | With | Verdict |
| --- | --- | --- | --- | --- |
| **No repair of a code that only a rebuild would read** | 400, 10 | 477 s, 334 GB | 475 s, 328 GB | Kept |
| The same | 48, 20; 16 columns | 389 s, 296 GB | 382 s, 247 GB | After a burst, half a small fleet cannot hold a strong code. So every retained stage was decoded and coded again, each as weakly. |
| **A consumer expects such a code to weaken**, and a rebuild's runs no longer inflate the measured parity | 400, 10 | 475 s, 13 GB of copies | 477 s, 8 GB | No gain. Kept, since the model would otherwise count on repairs that have ended. |
| **A sample of the store's speed needs 2% of the largest stage** | 400, 10 | 486 s with no checkpoint, at the true price | 478 s | Kept. That bounds its gain; the simulator has no slow first uploads. |
| The store instead of parity: finished files of stages with narrow readers get a store copy while the queue is under 4 s | 400, 10 | 477 s, 331 GB | 481 s, 308 GB | Lost; a prototype that is not committed |
| The same with 10 s, and for a part of each shuffle | 400, 10 | | 482 s, 279 GB | Compute falls by 12 s. Waits for lost input rise by 9 s, tails by 5 s and the output by 2 s. |
| The first variant | 48, 20; 12 columns | 383 s, 249 GB | 385 s, 221 GB | |
| Longer codes on small fleets: 12 columns instead of 7 | 48, 18 | 384 s, 262 GB | 383 s, 249 GB | 24% more requests take the gain. |
| 14 instead of 10 | 100, 20 | 424 s, 79 GB | 425 s, 74 GB | |
| Only cuts: a stage survives a burst, or gets at most two copies | 400, 10 | 475 s | 476 s | No gain |
| The true price of traffic | 400, 10 | 477 s, 334 GB | 478 s, 292 GB | Rebuilds double. |
| 70% of it, and a charge for the inputs' decoding; bursts at any time | 400, 20 | 464 s, 307 GB | 462 s, 284 GB | Within noise. With all of it: 468 s, and a worst night of 593 s instead of 490 s. |
| Two first parity shards instead of four, at the true price | 400, 10 | 478 s | 477 s | No gain |
| No checkpoint whose upload outlasts the stage's exposure | 400, 10 | 476 s | 477 s | No gain |
| Parity is restored 40 s after a burst, not 5 s | 400, 10 | 477 s | 480 s | The worst night takes 27 s longer. |
| No background shards while tasks wait for decodings (1e56330e, reverted) | 400, 12 | 477 s | 477 s | The work is only postponed. |
| The same, *fitted*, bursts at any time | 48, 24 | 368 s | 379 s | **Three more nights took over 445 s.** Probably a second burst meets the postponed shards; not examined. |

The last design answers the second night's wait, and real machines may gain more from it than simulated ones, whose survivors serve decodings first. But serving them in arrival order showed no gain either (477 and 478 s).

Computed, and not built:

- **Counting the holders that survive.** A file's shards must survive by themselves, because nobody else has its bytes. So one hop needs twice the stage at least, against 3.15 times now.
  Parity across files at the relays needs as many shards, since a row's lost producers and lost relays form a rectangle.
- **Rebuilding or decoding only the lost buckets.** A task computes all of its buckets anyway. Decoding a range reads it from 20 shards, which pays only below a fifth of the buckets.
- **Lazy repair of parity.** The model already has that option for a stage in use. Over the last 20 s, the repairs cost 0.2 s and the added risk as much.
- **Placement by pool or age.** A burst of `crash` takes each pool and age alike, and rows are spread over the pools already.

The wrong guess was that the unread 84 GB are waste. They are the price of not knowing when a burst comes, and each change that removed some of them added as much in rebuilds.

## Result

*Fitted* options, with and without the kept changes on one commit. Seeds from 5001 were not used for tuning. Those from 6001, marked *, have `--burst-jitter-s 3500`, and decided the revert. Runs without faults are unchanged.

| Job, fleet | Nights | Before: mean, worst, copied | After | Bill before, after |
| --- | --- | --- | --- | --- |
| Weighted, 400 × 1 | 12 | 425.5, 445 s, 310 GB | 423.4, 444 s, 294 GB | 0.349, 0.347 |
| The same * | 12 | 435.5, 547 s, 334 GB | 433.0, 521 s, 316 GB | 0.353, 0.351 |
| Weighted, 48 × 8 | 24 | 377.6, 390 s, 280 GB | 375.9, 389 s, 264 GB | 0.332, 0.331 |
| The same * | 24 | 374.0, 461 s, 279 GB | 367.7, 456 s, 257 GB | 0.325, 0.319 |
| Weighted, 100 × 1 | 24 | 391.0, 406 s, 78 GB | 389.1, 403 s, 74 GB | 0.337, 0.336 |
| Data-bound, 100 × 1, `peak` | 12 | 320, 397 s, 276 GB | 321, 397 s, 278 GB | |
| HashChain, 100 × 1 | 3 | 767, 775 s, 202 GB | 748, 759 s, 183 GB | |
| Weighted, full size, sampled, `datacenter` | 3 | 2.65, 2.69 h, 162 TB | 2.64, 2.68 h, 142 TB | 0.292, 0.291 |

## What stands in the way

- The choice of protection is at a flat optimum, also at twice the price of traffic. What remains is the cost of a byte, a connection and a new JVM.
- The store could replace 50 GB, or 12 s of compute, if a lost file came back at once. The prototype restored only on demand, through a store that its uploads kept busy.
- Stage 12 of the second night shows that real survivors decode more slowly than simulated ones. An order of repairs that shortens that wait must not postpone protection.
