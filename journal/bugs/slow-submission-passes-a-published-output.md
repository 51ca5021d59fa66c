# A slow submission is accepted for an output that was published meanwhile

- Found by: an independent tester (a model) of the core. 0.3.0 has it too.
- Symptom: Another job completed with the same output while the submission's inputs were listed. The accepted job failed after all its work, or wrote inside that output.
- Cause: The store was checked only before the listing, and the other job's end had released its reservation.
- Fix: The reservation and then the store are checked again after the listing.
- Cost: A submission makes its requests for the output twice.
- Test: `SubmissionTest.refusesAnOutputThatIsPublishedWhileTheInputsAreListed`
