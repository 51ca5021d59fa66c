# `--resume` ignored aliasing between operators, and with a buffer

- **Found by:** An independent tester (a model) of recent fixes.
- **Symptom:** A resumed job published stale rows after two operators stopped sharing an array, or a `ByteBuffer` stopped wrapping a captured one.
- **Cause:** Aliasing was digested per operator, and a buffer counted by a hash of its content.
- **Fix:** Aliasing is digested per stage, and a buffer counts by its backing array.
- **Cost:** A stage that captures a direct or read-only buffer always runs again. The limit of 500,000 objects applies to the stage.
- **Tests:** `StageEditTest.editOfAliasingBetweenOperatorsPreventsReuse` and `editOfAliasingWithABufferPreventsReuse`.
