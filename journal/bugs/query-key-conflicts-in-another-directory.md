# A repeated query is refused in another directory

- Found by: an independent tester (a model) of the clients, in 0.5.0.
- Symptom: `spotline sql --idempotency-key` got `idempotency_conflict` from a scheduler that runs each try in a new directory.
- Cause: The request's digest included `working_directory`, which the command always sends.
- Fix: The planner reports whether the script has a relative path. If it has none, the job stores a digest with the resolved output and without the directory. A repetition matches either digest.
- Rejected: Always omitting the directory would return the job of other files for `read_csv('a.csv')`. A jar keeps it, since `define` can read any relative path.
- Cost: The leader hashes a request twice.
- Test: `test_key_depends_on_the_directory_only_through_relative_paths`
