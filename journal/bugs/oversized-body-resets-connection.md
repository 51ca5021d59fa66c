# An oversized request body gives a connection reset instead of HTTP 413

- Found by: a review (by a model) of the open bugs.
- Symptom: A client that sends the whole body before it reads got "Connection reset by peer".
- Cause: The server replied at once, and closed the socket with unread data.
- Fix: It still replies at once, and then discards up to 16 GiB of the body.
- Cost: The transfer of that body, for an authenticated client only.
- Test: `SubmissionTest.answersAClientThatSendsAnOversizedBodyBeforeItReads`
