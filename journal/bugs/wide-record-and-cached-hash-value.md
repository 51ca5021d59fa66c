# A record with 127 doubles fails its task, and a cached `hashValue` fails the definition check

- Found by: an independent tester (a model) of operators.
- Symptom: The record was accepted at submission, and its task failed with "bad parameter count 256". A captured object that cached an
  enum's hash code in `hashValue` was reported as differing between workers.
- Cause: The JVM allows 255 parameter slots, and a constructor's method handle needs two of them. The check ignored only `hash` and `hashCode`.
- Fix: `DataType` refuses such a record at submission and suggests nesting. The check also ignores `hashValue`.
- Cost: None.
- Test: `CodecsTest.supportsRecordsUpToTheSlotLimitAndRefusesWiderOnes`, `CapturingJobs.StrandKey`
