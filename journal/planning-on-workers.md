# Planning on workers

## Problem

Every submission needed a JDK, because the client built the graph. A query over 25 rows took 2.2 s, most of it in a client JVM that compiled SQL once and exited.

## Where a plan is made

| Option | Assessment |
| --- | --- |
| On the leader | Not built. Coordinators run no user code, and a query's planning reads footers and has no bound on its memory. |
| As a replicated job in a state `planning` | Not built. Every component would meet jobs without a graph, and a failed `define` would leave a job. |
| In the worker's JVM | Not built. An exit or a hang in `define` would end or occupy the tasks' JVM, and a dedicated job replaces that JVM. |
| **In a child process of a worker, as soft state of the leader** | Built. A job exists only once its graph is committed, so the existing idempotency key, Raft record and decision log give "never lost, never twice". |

A request waits 5 s and then gets 503, so that no proxy's timeout matters, and a client that stops repeating creates no job. A repetition is recognized by a digest of the request, since planning
again could give another jar. The oldest worker plans, so every leader finds the same warm process. No planner starts before the first query, which would cost every cluster a JVM.

## How a result reaches the client

| Option | Assessment |
| --- | --- |
| Presigned URLs | Not built. A directory store has none, and the client must reach the store. |
| Workers serve the files | Not built. They would need a public port and the tokens, and they vanish. |
| **The leader relays ranges of 4 MiB, up to 4 GiB per result** | Built. It is the one exception to "no data passes through a coordinator". 32 handler threads bound its buffers to 128 MiB. |

At first the ranges were only pinned by version, and a file that changed after the commit gave other rows without an error. The leader now checks each file's digest before its first range,
which reads a file above 4 MiB twice. A check in the clients would read it once, but Python has no XXH3 without another dependency.

## Latency

Measured with `benchmarks/measure_small_query.py --queries 12` on an idle machine with 32 AMD EPYC cores: two workers, three coordinators and the stand-in store. Medians of three alternating runs.

| Path | dd175781 | 219c9cb1 |
| --- | --- | --- |
| REST API | | 0.47, 0.53, 0.44 s |
| `spotline sql` | 2.11, 2.38, 2.25 s | 1.38, 1.56, 1.34 s |
| Its first query on a new cluster | 3.0, 3.2, 3.2 s | 3.3, 3.7, 3.4 s |
| With a temporary cluster | 4.1, 4.2, 4.6 s | 4.5, 4.8, 4.7 s |

The last row became slower, probably because the client's ahead-of-time cache no longer holds the compiler. Warm planning takes about 30 ms.

**A wrong guess:** that a warm planner would bring the command under 1 s. The client alone takes 0.9 s, and `spotline sql --version` 0.4 s of it. picocli's class files have version 49, which JDK 25's cache
does not hold, and the JVM opened every jar before picocli's. TLS and protobuf's JSON reflection take most of the rest.

Three later changes have no timing on an idle machine: picocli comes first on the class path, `ClientWarmUp` initializes those libraries while picocli parses, and a `SELECT` skips 12 store requests that checked its random output.
Rewriting picocli's class files to version 52 lowered the CPU time of `--version` from 0.75 and 0.81 s to 0.65 and 0.61 s at a load of 170. It is not built, since the distribution would ship a modified library.

### The client's start

A profile of a query on a local cluster, in CPU milliseconds: the compiler threads 630, picocli 165, protobuf's JSON 115, the HTTP client 70, SLF4J 65, the requests 45, finding the cluster 40, one collection 30, and the credentials 20.
A local cluster's API has no TLS, and no poll waits: the leader replies when the job ends.

| Change | Gain |
| --- | --- |
| **Two compiler threads**, instead of 12 on 32 cores. They contended for locks. | Measured with one: 12,000–16,000 context switches to 1,500–1,900, and 1.65–1.8 to 1.1–1.2 CPU seconds |
| No SLF4J, which a static logger of `ClusterDisks` needed; no private key; Gson's reflection beside picocli, which also puts it in the cache; no collection | About 140 ms in the profile; not timed one by one |
| Rejected: `-XX:-AOTClassLinking`, so that the cache might hold picocli | It does not, and the CPU time rises from 1.14 to 1.48 s. |
| Rejected: `-XX:-AOTReplayTraining`, `-XX:-AOTRecordTraining` | None |
| Not kept: `-XX:CompileThresholdScaling=5` | 0.18 CPU seconds, but the same wall time |

| Nine alternating queries, one worker, load 97 on 32 cores | 1856df2f | After |
| --- | --- | --- |
| Wall time: median, least | 1.15, 0.98 s | 0.88, 0.71 s |
| The client's CPU time | 1.72 s | 1.14 s |

The query's text was constant there, unlike in `measure_small_query.py`. That script has not run since the change. Before it, on a machine whose cores waited for their host a quarter to half as long as they ran, its medians were
1.38 to 1.91 s for the command and 0.51 to 0.64 s for REST, so 1 s is probably missed there. What remains is picocli, the JVM's start of 80 ms, and the job with its six entries in the decision log.
