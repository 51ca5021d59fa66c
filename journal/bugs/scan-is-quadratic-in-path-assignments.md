# The scan of a script is quadratic in its path assignments

- Found by: an independent tester (a model) of the scan of generated files. 0.3.0 took 1.8 s.
- Symptom: A generated script with 10,000 lines like `OUT=/dir/region7.txt` kept its job running for over 100 s.
- Cause: By reading, `IgnoredText.removeAssignment` counts the variable's uses in the whole text for each assignment.
- Fix: None was attempted. The count could be cached by name.
- Test: None, since only the time differs.
