# Waiting clients make the leader exit at its thread limit

- Found by: an independent tester (a model) of the fix for blocked mounts (426ae52a). It is a regression of that fix: 0.3.0 passes.
- Symptom: With an `RLIMIT_NPROC` of 512 and 700 concurrent `GET /v1/jobs/ID?wait_seconds=600`, the leader exited with status 8 (C16, C18). With 200 clients, it kept running. Without a limit, 3,500 clients worked, at about 500 MiB more resident memory.
- Cause: The unbounded pool of `RestServer` has one platform thread per request. `StoreProbe` starts a platform thread every 500 ms; its `OutOfMemoryError` ends the tenure, and the restart ends the process. While the store's mount blocks, each request for task logs, files or jars also keeps a thread.
- Fix: None was attempted. The tester suggests waiting and forwarding on virtual threads, or a bounded pool with status 503, and `TasksMax=infinity` in the unit.
- Test: `WaitRequestTest.keepsNoPlatformThreadPerWaitingClient`, expected to fail. It counts the threads of 100 clients, and does not show the exit.
