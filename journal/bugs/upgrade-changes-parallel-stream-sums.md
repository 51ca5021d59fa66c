# An upgrade changes the last bits of a parallel stream's sums

- Found by: an independent tester (a model) of operations.
- Symptom: An unfinished job of 0.2.0 computed one sum before and after the upgrade, and all 20 comparisons were false.
- Cause: Release 0.3.0 fixed the common pool at 16 threads for all jobs. Before, its size followed the core count.
- Fix: A job of 0.1.0 or 0.2.0 whose code refers to a parallel stream gets a dedicated JVM, whose pool has the JDK's default size
  (`CommonPoolSize`).
- Cost: One JVM replacement per worker for such a job.
- Test: `JvmWideCallsTest.announcesAParallelStreamOnlyInAJobOfAnEarlierRelease` covers the detection. The pool's size after the replacement
  has no test in the suites.
