# The definition check misjudged JDK values

Found by independent testers (models). An unseeded `SplittableRandom` passed the check and split groups. A constant `DateTimeFormatter`,
resource URL, proxy, or map that caches its entry set failed valid jobs.

- **Cause:** A generator had no components, so all were equal. The constants' digests included an identity hash code, the jar's path
  or a proxy's counter. Only the client read the map before its digest, which filled the cache.
- **Fix:** A `SplittableRandom` counts by its seed, and other unreadable generators get the sampled check. The digests omit the parts
  that belong to a process, and the client digests its state before it computes the stage identities.
- **Tests:** `CapturedValuesTest.detectsDifferenceInsideValue` and `ConstantValuesTest`.
