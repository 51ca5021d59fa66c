# A reused command had used a time that was not recorded

Found by independent testers (models) of reuse and of the known issues. Fixed, except for the two cases below.

- **Symptom:** A stale hit after a change of only the time of a file that a script sorts by `getmtime` and then reads, of a link, or of the clock (`date +%s`). Also after a change of a directory's link count, a data file in `__pycache__`, the target of a renamed directory, and after the deletion of outdated bytecode.
- **Cause:** A time counted only for a regular file that its program did not read, so the default was to ignore it.
- **Fix:** The default is reversed. A status that is requested by name counts, for links and most directories too. The exceptions are software that the program loads, and five programs whose output does not depend on the times of their inputs. `gzip` and `pigz` count although they use a descriptor. `date` makes a command unproven. Bytecode counts by its content if Python accepts it although its source has changed later.
- **Options:** Recording the time of every file that is read ends the reuse of `bwa` on workers that copy the reference at boot. Treating such a difference as a reason for one spot check proves nothing about the other branches, and gives each machine its own records.
- **Cost:** A command that runs `date`, even for a log, is never reused. One that copies or examines a data file runs again if new workers have it with another time. The sequencing example is still reused.
- **Open:** The clock is read through the vDSO. Hiding the vDSO would make the reads visible, but not their use: Bash, Python and bwa read the clock at every start. (That follows from their behavior; I did not build it.) The same holds for `fstat`. Both have a test that is expected to fail. Outdated bytecode that is copied after its source is not recognized.
- **Test:** `CommandObserverTest`. Three of its scripts used `date` only for changing text, and now use `echo $$`. Its edit of a file now keeps the file's time, so that only the content can reveal it.
