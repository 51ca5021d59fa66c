# The allocation of JVMs starved jobs

Found by an independent tester (a model) of the core, without a fault.

| Symptom | Cause | Fix | Test in `DedicatedJvmTest` |
| --- | --- | --- | --- |
| A dedicated job with priority 5 got no worker, while a shared job with -5 ran on three. | All shared jobs ranked at the highest priority among them. | The fleet is divided per priority. Workers with urgent attempts change their JVM last. | `ranksEachSharedJobAtItsOwnPriority` |
| A dedicated job kept five JVMs for a command that fits on one worker. | Its demand counted tasks, whichever workers could run them. | The demand is limited to the workers that are large enough, and the job gets those first. | `dedicatesOnlyTheWorkersThatCanRunACommand` |

**Cost:** on a fleet of mixed sizes, small workers can replace their JVM before and after a stage with a large command.
