# A leader that reached no worker kept the leadership

Found by an independent tester (a model) of the core, who dropped the packets between the leader and all workers. Every job stalled, although both followers reached the workers.

- **Cause:** only the loss of the store started a transfer of the leadership.
- **Fix:** while jobs are unfinished, `LeaderHandover` asks each follower once per second for its connected workers. A follower takes over if it reaches the store, and has
  more than twice the leader's workers, or a job's minimum that the leader lacks.
- **Cost:** one new route. The former leader has already counted the workers as revoked.
- **Test:** `WorkerAccessTest`.
