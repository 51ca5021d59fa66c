# A secret was stored as the name of an absent variable or file

Found by three independent testers (models), each with another syntax. A key in an argument of `runCommand`, as in `let key = '...'`, reached the Raft and decision logs.

- **Cause:** A variable or a file can appear before `--resume`, so whatever looked like its name was stored.
- **Fix:** A name is stored only if it exists on the worker. Any other becomes a hash of 24 bits, which the checking worker compares with the names that it has.
  The plan no longer has the arguments of `Command.create` (`ExternalReadsTest.planOmitsTheArgumentsOfACommand`).
  The hash also applies to an absent file that a function tests. A value was an unsalted MD5, and is now PBKDF2 with 100,000 iterations, salted with its name.
- **Options:** An HMAC with the node key would prevent guessing altogether, but a new key would fail every resumed job. A dictionary word can therefore still be confirmed by a reader of the logs.
- **Cost:** One PBKDF2 for each used variable and worker JVM. A new name collides with one of 1,024 hashes with a probability of 1 in 16,384.
- **Tests:** `ProgramDigesterTest.omitsAQuotedSecretAfterLet`, `omitsASecretInAnySyntax`, `coversAFileThatAppearsLater` and `ExternalReadsTest.omitsTheNameOfAnAbsentFile`.
