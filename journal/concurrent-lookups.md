# Submitting many sample directories

## Problem

A glob listed its directories one by one. At 30 ms per request, 10,000 sample directories must take under 30 s.

## Options

| Option | Verdict |
| --- | --- |
| One recursive listing of the common prefix, as a cache | About 30 requests, but it grows with every unrelated file, needs the permission to list that prefix, and would still need a concurrent path beyond a budget. Not built. |
| A thread pool for each level | A source with a wildcard inside the pool of sources multiplies the connections. |
| One budget of 160 virtual threads per process, in which the caller works too | Chosen. Nested calls neither multiply nor wait. The requests and the reported error are those of a loop. |

Local globs stay serial, because a blocked mount would keep the carrier threads.

## Results

Measured once each, not alternately: the whole `spotline submit`, against `spotline store --latency 30ms`, with two files per directory. Other work kept the load average at 90 to 190 on 32 cores.

| Input | Requests | Before | After |
| --- | --- | --- | --- |
| `*/*.fastq` | 10,025 | 46.5 s for 1,000 directories | 11.3 s |
| `*/R1.fastq` | 30,025 | 110 s for 1,000 directories | 10.8 s |
| A branch per sample, with two named files | 60,660 | 44.3 s, with 64 threads for sources and 16 for the final check | 18.9 s |
| A branch per sample, with a wildcard | 10,629 | Not measured | 6.5 s |

Open: the alternatives in one glob's braces are serial, and so are the `load` and `pinFiles` calls of a `define`.
