# Shuffle transport

The nightly pipeline at `large` shuffles about 17 GB in slices of 10 to 40 KB, and peer copies add 34 to 57 GB.
At 1,000 workers each worker has 1,000 peers. Workers have one core, so CPU time in the data path is taken from tasks.

All figures are measured, one run each, on a shared 32-vCPU Firecracker VM with a load average of 20 to 90.
They show proportions. None is a controlled comparison.

## Protocol

A request names up to 256 partitions of one holder, and a response carries at most 1 MiB: several whole slices, or
one chunk of a large one. The reader asks again for the rest. This one rule gives:

- a stateless server with one response in memory per connection. Past its buffer budget it sends 64 KiB responses
  instead of waiting, so a paused reader cannot block the others;
- copies that cannot starve fetches, because a copy is a series of such requests on the same connection;
- one code path for shuffles, copies and jars, with or without TLS.

Its cost is a round trip per MiB of a large slice. Files with equal digests can differ in compression, so a
continuation names the file it started in and restarts if that has changed.

Considered and not built:

| option | reason |
| --- | --- |
| `sendfile` per slice | Earlier measurements gave 0.7 against 0.8 CPU-seconds per GB for large buffers. It needs a send per slice, does not work under TLS, and cannot turn a short read into "absent" once the length is sent. It may pay for copies: the server thread takes 6% of the workers' CPU time. |
| Mapping files on the server | Closing a shared arena stops every thread, and a truncated file raises SIGBUS inside a send. |
| A limit on requests in flight per worker | Requests to a dead peer would hold permits that a rebuild needs. The limit is 16 per input. |
| Waiting for fetch memory | The same deadlock. Input beyond the budget spills. |

## Cost of a fetch

`FetchBenchmark SLICE_BYTES USES_TLS` (in the worker's tests) serves, fetches and verifies 600 MB per round over 24
connections in one JVM with `-XX:ActiveProcessorCount=1`. CPU-seconds per GB for both ends, compilation included:

| slice | path | round 1 | round 4 | round 8 |
| --- | --- | --- | --- | --- |
| 25 KB | HMAC handshake, then plaintext | 4.9 | 2.2 | 1.2 |
| 25 KB | TLS 1.3, BoringSSL | 8.1 | 3.6 | 2.0 |
| 2 KB | plaintext | 13.7 | 4.8 | 5.1 |

So peers on a loopback address skip encryption by default, and `--loopback-tls` turns it on. The HMAC covers both
socket addresses, because otherwise a local process that took a dead worker's port could relay the handshake.

The floor is about 1.0: 0.8 for the socket, and the rest for the file read and the checksum. The wrong guess was that this
steady state is what matters. A worker of the benchmark shuffles under 1 GB in its life, and compilation was 6.3 s
against 7.3 s for the path itself over eight rounds.

## Where a worker's CPU time goes

async-profiler on `demo --scale large --workers 16 --trace none`, 890 CPU-seconds, 34 GB copied:

| threads | share |
| --- | --- |
| task slots | 43% |
| JIT compilers | 26% |
| copies, local reads, uploads | 12% |
| partition server | 6% |
| fetch and worker state | 6% |
| leader connection | 3% |

The largest single item is not the network: 106 s (12%) is the kernel allocating page cache pages for new
partition files, half for copies and half for task output. Writing 1 GB in 10 MB files, three times:

| destination | CPU-seconds |
| --- | --- |
| new files | 2.65, 1.19, 1.49 |
| new files, right after deleting as many | 0.78, 0.24, 0.84 |
| existing cached files, overwritten | 0.09, 0.09, 0.08 |

The VM has a balloon device with free page reporting, which probably makes the first touch of a page dearer than on hardware.

## Recycling files

This describes 0.1.0. The mechanism has since been [deleted](leader-growth.md#mechanisms-without-a-measured-gain).

`FileRecycler` keeps the files of deleted partitions for 10 s, and new partitions overwrite them. The danger is a reader
that then sees another partition's blocks, with valid checksums, so each file has a reference count and a mapped
file is never recycled.

**It has gained nothing end to end so far.** With it, page allocation took 122 s for 46 GB of copies, against 106 s for
34 GB without it. Sampling the disks during a run showed why: live partitions grew to 66 GB, and almost nothing was
deleted before the last seconds, so there was no file to reuse. It stays because it costs nothing then, and it
turns each early deletion into a cheap write. The gain needs a policy that deletes surplus copies of consumed
stages early, or makes fewer.

## A holder without the file

A deletion from the leader can cross the worker's report of a second arrival of the same partition. The leader then
lists a holder that has no file, and readers wait forever. A worker that is asked for a partition that it lacks
therefore reports it as missing, in order with its other events.

## Cloud notices

Polling is off by default, because the metadata address belongs to something else outside its cloud. With it the
drain starts when the cloud announces the revocation, two minutes ahead on AWS, instead of at the shutdown's SIGTERM.
It has run against local mocks only.
