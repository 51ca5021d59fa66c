# A submission initialized classes that the job never uses

Found by an independent tester (a model) of resume. The initializer of an unused permitted subclass ended `submit` with `System.exit`,
or overwrote a static field that `define` had set, so that a resumed job published stale rows. A regression of d208eabf.

- **Cause:** `CodeDigester` listed the static fields of every class that a declaration names, and reading a field initializes its class.
- **Fix:** Such classes are digested after the reachable code. Their code counts, but they add no fields and no used classes.
- **Test:** `StageEditTest.initializerOfAClassThatIsOnlyNamedDoesNotRun`.
