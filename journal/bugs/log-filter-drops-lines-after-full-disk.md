# The worker's log filter drops lines after a failed write

- Found by: an independent tester (a model) of the latest fixes.
- Symptom: After one write to a full disk, the next two lines were lost, although the disk had space again.
- Cause: The whole pipeline restarted. Each earlier process consumed more input before it received SIGPIPE.
- Fix: A final `cat` writes the log, and only that restarts.
- Cost: One more small process per filter.
- Test: `LogFilterTest`
