# An empty value does not remove a saved option of `cluster up`

- Found by: an independent tester (a model) of the operator's tools.
- Symptom: `cluster up --workers=` and `--worker-memory=` exited with status 2.
- Cause: picocli converted the values before the options were merged.
- Fix: A preprocessor takes the options with an empty value from the arguments.
- Cost: None.
- Test: `ClusterDirectoryIT.keepsOptionsOfTheLastSuccessfulStart`
