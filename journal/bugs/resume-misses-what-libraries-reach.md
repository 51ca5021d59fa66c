# `--resume` missed what a library reaches, and ran unused initializers

Found by an independent tester (a model) of resume. A resumed job completed with the old rows after a change of: a member of the job class
that a library reaches; a dependency of a library in a package such as `Jama`; the digits of a `DateTimeFormatter`; the offset of the default
time zone. Any submission also ran the static initializers of unreferenced classes, and exited if one of them did.

- **Cause:** `CodeDigester` exempted the job class from the members that a library can find, and exposed none during `define`. References
  in library bytecode were not followed. Formatters and zones were compared by their text. The static fields of possible plugins were read.
- **Fix:** Every class with an instance or a class literal exposes all its members, including static fields, in tasks and in `define`.
  Own classes that a library links count as libraries. A formatter is read by its fields, and the default zone as a value. A static field
  is read only if the definition or the operator refers to its class; otherwise the code of its initializer stands for it.
  Getting an SLF4J logger for a class literal exposes nothing, and is no use of a library in the definition.
- **Options:** Asking the JVM which classes are initialized would be exact, but needs `jdk.internal.misc`.
- **Cost:** A stage that uses a library and captures the job reruns after an edit of any method of the job other than `define`. The client
  parses the constant pools of the libraries. The JVM also opens `java.time.format`.
- **Tests:** `StageEditTest.editChangesTheIdentityOfAComparableStage`, `initializerOfAnUnusedClassDoesNotRun` and
  `addedFilterKeepsTheIdentityOfAStageThatLogs`.
