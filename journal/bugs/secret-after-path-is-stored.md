# A secret after a path in a command's argument was stored

Found by an independent tester (a model) of inputs. `--options=cache=/tmp/cache,key=SECRET` put the secret into the Raft and decision logs.

- **Cause:** `/tmp/cache,key=SECRET` was recorded as an absent path.
- **Fix:** An absent path is recorded only if it has no comma, colon or question mark. The paths of a list still count individually.
- **Cost:** `--resume` does not notice the creation of a file with such a name.
- **Test:** `ProgramDigesterTest.omitsASecretInAnySyntax`. [Hashed names](absent-names-store-secrets.md) have since replaced this fix and its cost.
