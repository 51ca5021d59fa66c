# One job's leaked threads block or starve another

- Found by: an independent tester (a model) of the workers.
- Symptom: A cancelled job kept all threads of the common pool, and a later job hung. Short jobs that leaked executors caused 10 JVM
  replacements in 160 s, and a task of 50 s never ended.
- Cause: Threads were attributed by their context class loader, which a pool thread does not have. The cost of a leak grew faster than a
  running task's work, and each replacement reset that work.
- Fix: Pool threads are attributed by their stack, and replace the JVM; an interrupt could reach another job's work. Idle leaks cost at most
  one core, and the work that earlier replacements discarded counts too.
- Cost: Frames that job code prints itself start with `job//`, the name of the class loader.
- Test: `JobLeakIT.replacesJvmWhoseCommonPoolAnEndedJobBlocks`, `letsARunningTaskFinishBesideIdleLeakedThreads`
