# A published and moved output is reported as failed after a temporary denial

- Found by: an independent tester (a model) of outputs.
- Symptom: A leader died after the manifest's PUT, a watcher moved the output, and the successor got status 403 or `NoSuchBucket` for some seconds. The job failed because a part did not exist.
- Cause: Every denied request counted as a refusal of the PUT, which disables the rule for a moved output.
- Fix: A denial changes only the state of an unpublished commit. A refused PUT is still recorded where it is sent.
- Cost: Parts that are deleted during such a denial, after a PUT without a reply, [count as moved](successor-completes-job-without-parts.md), as they do without a denial.
- Test: `InterruptedPublicationIT.completesJobWhoseOutputWasMovedBeforeARefusedListing`
