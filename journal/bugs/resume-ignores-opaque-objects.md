# `--resume` ignored the content of opaque objects

- **Found by:** An independent tester (a model) of reuse.
- **Symptom:** A resumed job published stale rows after an edit of an own array whose element holds a `Collator`, or of the argument of a library's
  method reference. A submission with an `ObjectMapper` and a tree of 100,000 intervals took over 240 s.
- **Cause:** An unreleased fix counted a library's unreadable object by its class alone, and relied on the comparison of libraries for its state.
  Own arrays passed as library classes, and a stage can hold such an object without calling a library. The test for readability digested each
  object separately, which is quadratic in a large cycle.
- **Fix:** That rule is reverted: any unreadable value reruns its stage. The submission takes 8 s.
- **Cost:** A stage that reads an `ObjectMapper` is [never reused](resume-repeats-unaffected-stages.md#open).
- **Test:** `StageEditTest.editOfAnArrayWithAnUnreadableElementPreventsReuse`.
