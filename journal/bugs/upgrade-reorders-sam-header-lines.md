# An upgrade reorders the lines of a SAM header

- Found by: an independent tester (a model) of upgrades.
- Symptom: An unfinished 0.3.0 job that used `SamHeader.getText()` of a header with `@RG` or `@PG` before `@SQ` completed with other bytes, or failed as nondeterministic.
- Cause: The fix that keeps a BAM file's line order also changed the public accessors, which cannot know the job's release.
- Fix: `getLines` and `getText` list the contigs first, as in 0.3.0. Only `BamOutput` keeps the file's order.
- Cost: None. The accessors still return a repeated `@CO` line, which 0.3.0 dropped. That is the documented exception of upgrades, and can fail an unfinished job in the same way.
- Test: `HeadersTest.listsContigsBeforeOtherSamLines`
