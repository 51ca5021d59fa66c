# A resumed job's compute time includes most of a reused multi-core command

- Found by: an independent tester (a model) of the core, with a bound on compute time in its history checker. 0.3.0 has it too.
- Symptom: A job that reused 18 compute-seconds of a `withCores(4)` command reported `compute_seconds=13.5` and `reused_compute_seconds=4.5`.
- Cause: The job's total counted each core, but the reused time that it subtracted did not.
- Fix: The reused time, `retained list` and the cost of a sample count each core.
- Cost: None.
- Test: `ResumeTest.countsAllCoresOfAReusedCommandAsReused`
