# The rebuild of a wide shuffle stopped the workers that waited for it

**Found by** the [full-size benchmark](../../benchmarks/full-size/README.md), when its case `nightly` first replaced one of two workers at the start of a shuffle's readers.

**How it showed.** With 17,920 producers, the surviving worker answered nothing for 2.5 minutes, missed a change of leader, and was counted as revoked. With the night's 25,600,
it stopped itself 76 s after the loss: "the worker loop has been blocked for 60000 ms".

**Cause.** Each rebuilt partition sends a location update. After every message with one, `CommandDispatcher` had all fetches examine all their slices without a holder. That is
lost partitions² × waiting tasks, on the worker loop, and the messages arrived faster than the loop handled them. The benchmark's tiny tasks rebuild faster than real ones, but a real worker has more waiting tasks.

**Fix.** Updates are still applied at once. The examination is a `CoalescedAction`: one run serves all earlier requests, and the next waits three times as long as the last took, or 200 ms.
So it has at most about a quarter of the loop, and no backlog can form.

| Measured on an overloaded machine, one run each | Before | After |
| --- | --- | --- |
| From the loss until the readers have ended, 17,920 producers and 2 shuffles | 37 s | 18 s |
| The same with 25,600 producers and 7 shuffles | The other worker stops | 212 s, with 229,000 rebuilds |

**Options.** Examining only the updated rows would be linear. But a slice's source also depends on relays, on the health of peers and on how many other slices lack a relay, so each of those would need its own index.

**Cost.** A fetch sees a new holder one turn of the loop later, and up to 200 ms later while thousands of its slices are lost.

**Test.** `CoalescedActionTest` covers the new class. No test in CI fails without the fix, because the symptom is a time: `measure_nights.py nightly --samples 1600` does.
