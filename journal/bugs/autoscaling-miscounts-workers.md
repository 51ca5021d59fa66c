# Autoscaling miscounted workers and demand

Found by an independent tester (a model) of operations.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| Only a worker without the store was kept, and a job never ran. | Every registered worker counted. | It does not count after 10 s, and is released once it is empty. Keeping it would buy machines up to the limit if all are misconfigured. | `UsableWorkersTest.releasesTheWorkerWithoutTheStoreAndKeepsAHealthyOne`, `FleetOrdersTest.ordersAMachineInsteadOfAWorkerThatLacksTheStore` |
| The same with a worker that fails every attempt (found by the simulator, seed 722). | The same. | Up to two such workers get a substitute. | `UsableWorkersTest.countsASubstituteForAWorkerThatFailsEveryAttempt` |
| A job with a dedicated JVM got no worker. | The demand counted slots. | It counts whole workers. | `UsableWorkersTest.countsAWholeWorkerForADedicatedJvm` |
| One worker ran a slow `map`, and missed the deadline. | The demand counted undivided tasks. | It counts parts that outlast a worker's startup. | `UsableWorkersTest.countsThePartsOfALongDivisibleTask` |
| After a change of prices, the job fell below its minimum of workers. | Starting machines counted as kept workers. | They replace at most 5% of the workers, and none below the floor. | `FleetOrdersTest.keepsWorkersWhileTheirReplacementsStart` |

**Cost:** dear workers run for one more startup time during an exchange. While every new machine lacks the store, the fleet is replaced once per startup.
