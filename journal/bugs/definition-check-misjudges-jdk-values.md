# The definition check misjudged JDK values

Found by independent testers (models). An unseeded `SplittableRandom` passed the check and split groups. A constant `DateTimeFormatter`,
resource URL, proxy, or map that caches its entry set failed valid jobs.

- **Cause:** A generator had no components, so all were equal. The constants' digests included an identity hash code, the jar's path
  or a proxy's counter. Only the client read the map before its digest, which filled the cache.
- **Fix:** A `SplittableRandom` counts by its seed, and other unreadable generators get the sampled check. The digests omit the parts
  that belong to a process, and the client digests its state before it computes the stage identities.
- **Tests:** `CapturedValuesTest.detectsDifferenceInsideValue` and `ConstantValuesTest`.

Two related leads were reviewed and left unchanged. Both need a job that breaks the determinism rules.

- A second attempt with another digest does not fail the job. Every consumer verifies the first result's digest, so the output is that of one
  execution, and the job's log names the stage. Failing would make a job that only emits in another order depend on speculation.
- `transient` fields and a library's own static state are not compared. They differ between processes in valid jobs too, so only
  execution can tell, which `--verify-determinism` does.
