# A job of 17,000 stages exceeds the limit of a request

- Found by: an independent tester (a model) of the clients. 0.3.0 accepted it.
- Symptom: `submit` refused a request of 19.8 MB.
- Cause: The stricter stage identities added 29%, and the client indented its JSON.
- Fix: The client sends no insignificant whitespace.
- Cost: None.
- Test: `CommandsIT.sendsARequestThatWouldExceedTheLimitWithIndentation`
