# A write to a private field of the JDK changes another job's output

- Found by: the promise checker, and a review (by a model) of the documented caveats.
- Symptom: A job set `Locale.defaultFormatLocale` by reflection and restored it before its next result. Another job in the JVM formatted
  numbers with that locale.
- Cause: `ReflectionGuard` checked only calls, and the comparison of the settings sees only changes that last.
- Fix: The guard also checks `setAccessible`, `trySetAccessible`, `privateLookupIn` and the field offsets of `Unsafe`. Access to a field or a
  non-public member of the JDK needs a dedicated JVM. Obtaining `Unsafe` does not, because common libraries use it on their own classes.
- Cost: A job whose library only reads such a field also gets dedicated JVMs.
- Not covered: `Unsafe` with a guessed offset, and a setter that the JDK calls for the job, as JMX can. The tests of the comparison now use
  the latter.
- Test: `JvmWideCallsTest`, `JvmStateIT.separatesAJobThatRestoresAPrivateFieldOfTheJdk`
