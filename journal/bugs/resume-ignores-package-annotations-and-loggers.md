# `--resume` ignored package annotations, and loggers without a name

- **Found by:** A developer (a model), from a list of untried leads.
- **Symptom:** A stage kept its identity after an edit of an annotation in `package-info.java`, or of an anonymous logger's level.
- **Cause:** No code refers to `package-info`. A logger counted by its name alone, also if it had none.
- **Fix:** `package-info` counts as a resource, and with the classes that it names if a library can see its package. A library's logger without a
  `name` field is an ordinary value, and a logger of `java.util.logging` also counts by its level.
- **Cost:** Those edits rerun a stage, even if its result is the same.
- **Tests:** `StageEditTest.editOfAPackageAnnotationChangesTheIdentity` and `editOfALoggerWithoutANameChangesTheIdentity`.
