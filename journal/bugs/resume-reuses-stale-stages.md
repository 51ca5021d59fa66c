# `--resume` reused stale stages

Found by an independent tester (a model) of resume. A resumed job completed with the old rows after a change of: the record of an
input format; a value in a `Properties`, `ByteBuffer`, map view, `BitSet` subclass, `CopyOnWriteArraySet` or `transient` field; a static
initializer; a class that reflection creates; which input is fused; the order of a lookup table; a resource or a library.

- **Cause:** A stage was reused unless a difference was found. The digests were those of the definition check, which omits whatever may
  differ between processes, and any `--rerun` waived all doubt about the other stages.
- **Fix:** Reuse needs proof. `ExactShapes` reads an object by its exact class and all its fields, or declares it unknown. Where
  `CodeDigester` cannot follow the code, the identity covers all resources, all libraries or the whole jar. Doubt reruns a stage whatever
  `--rerun` says. The plan digest includes the fused inputs and a lookup table's order. Identities of release 0.3.0 prove nothing.
- **Options:** One patch per kind of miss had been tried nine times. Comparing the whole jar would rerun everything after any fix.
- **Cost:** A changed argument reruns each stage that uses a library, and any changed library reruns all of them. A stage that captures
  an unreadable object is never reused. The client reads the whole jar once more if a stage uses a library or a resource.
- **Tests:** `StageEditTest`, `StageIdentityTest`, and `ResumeIT.changedLibraryRunsAgainAlthoughRerunOmitsIt`.
