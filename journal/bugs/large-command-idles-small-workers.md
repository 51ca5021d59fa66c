# A large command of a higher priority kept small workers idle

Found by an independent tester (a model) of workers: while a divisible four-core command ran on the only large worker, a job of lower priority got
none of three idle one-core workers.

- **Cause:** a task that waited to be divided reserved the whole fleet for its priority.
- **Fix:** it reserves only the workers that `LeaseManager` would accept for its stage. That costs one check per waiting stage and candidate.
- **Test:** `PriorityTest.leavesTheWorkersThatAreTooSmallForAWaitingCommandToTheLowerPriority`.
