# A glob skipped a dangling link to a directory

Found by an independent tester (a model) of the operator's tools. With `samples/*/reads.txt`, a job completed without the sample whose volume was not mounted.

- **Cause:** The link was listed as a file, and files matter only in a glob's last segment.
- **Fix:** A glob is refused if it would continue below an entry that cannot be resolved. This also refuses a dangling link that was meant as a file, since the two cannot be told apart.
- **Cost:** A job whose glob passes a harmless dangling link is refused.
- **Test:** `LocalGlobTest.refusesADanglingDirectoryLink`.
