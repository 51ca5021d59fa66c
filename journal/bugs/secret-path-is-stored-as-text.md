# A secret that a command used as a path was stored as text

Found by an independent tester (a model) of the known issues. Fixed.

- **Symptom:** A tool tested whether its API key, which started with `/`, names a file. The key was then in the store's dependency record.
- **Cause:** Release 0.5.0 stored absent paths as text, so that `explain` could name a program that appears later.
- **Fix:** An absent path is stored as its existing parent and a hash of 24 bits, as for Java functions. The check lists the parent, so it still names a file that has appeared. It now notices a dangling link too.
- **Cost:** One listing for each version of such a parent, per job and worker. A command that looks for an absent file in a directory that it may search but not list is not reused.
- **Tests:** `CommandObserverTest.storesNoSecretThatIsUsedAsAPath`, `namesAProgramThatHasAppeared`
