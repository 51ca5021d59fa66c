# `--resume` misses further ways to reach a parent directory

- Found by: an independent tester (a model) of the scan of installed scripts. 0.3.0 has it too.
- Symptom: After an edit of a file that a script reached through `${HERE%/scripts}`, `${0%/*/*}`, `git rev-parse` or `.parent.with_name`, the resumed job published the earlier result.
- Cause: The scan knows only some spellings of a parent lookup.
- Fix: These four now make the stage run again. That adds patterns, so other spellings remain; [observing the command](resume-ignores-external-reads.md) failed.
- Cost: More stages with such scripts run again.
- Open, without an attempt: `dirname` on a line where a double-quoted or multi-line awk program has `$0`. Also a dependency that changes through a shared mapping, since the worker caches its digest by change time.
- Test: `ScriptCorpusTest.installedScriptThatLeavesOrListsItsDirectoryPreventsReuse`; `noticesAParentLookupBesideADoubleQuotedAwkProgram` is expected to fail.
