# A mount that blocks freezes the leader

- Found by: an independent tester (a model) of the core.
- Symptom: With a directory store whose file operations block on the leader (a hard NFS mount; in the test, a stopped bindfs process), the leader answered no request, reported no stall and never handed over. Four submissions with an output on a blocked volume did the same to a cluster on S3. Release 0.3.0 handed over after 10 s.
- Cause: A file operation keeps the carrier of its virtual thread, and there is one carrier per core. Up to 16 overlapping store probes, or as many requests, took all of them.
- Fix: REST requests, the leader's tasks and publications run on platform threads. Cleanup tasks stay virtual, because there is one per released checkpoint (up to 20,000 per job) and one per ended job for 10 minutes; their deletions, at most 4, run on platform threads. A coordinator runs at most 16 `/v1/store-probe` requests, since the leader repeats them for as long as all mounts block.
- Options: Limiting the probes leaves the second trigger. Moving only `DirectoryObjectStore.runOperation` to a pool misses streams, publication and cleanup, which use files directly. More carriers only move the limit.
- Cost: One platform thread per request in progress. 900 waiting requests took 900 threads and 170 MB (measured); the threads end after 60 s without work. A request that blocks on a mount keeps its thread until the mount returns. Workers do not use these threads.
- Result: On three coordinators with 4 cores each, the job is stalled after 3 s and completed by another leader after 9 s; before, no reply for 45 s. With all mounts blocked, the coordinator's thread count is constant and it exits within 1 s of SIGTERM.
- Test: `BlockedStoreTest`. It does not cover the thread of a publication, which calls no store method for a directory.
