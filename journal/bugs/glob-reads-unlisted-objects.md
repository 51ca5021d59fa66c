# A glob read objects that the manifest lacks

Found by an independent tester (a model). After two uploads to one prefix, a job read both nights' parts.

- **Cause:** Listings added real objects to those of the manifest, and `put` and `export` wrote into committed outputs.
- **Fix:** Such a glob or write is refused, and `put` uploads manifests last. The cost is one request per destination directory and ancestor.
- **Test:** `ExportContract.refusesWritesIntoACommittedOutput` and `refusesAGlobOnAnObjectThatTheManifestLacks`.
