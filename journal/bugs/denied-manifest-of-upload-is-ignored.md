# The unreadable manifest of an uploaded output counts as absent

- Found by: an independent tester (a model) of formats.
- Symptom: With `GetObject` on the parts only, a job read the empty strings of an uploaded TSV output as null.
- Cause: The [earlier fix](denied-manifest-is-ignored.md) required `_SUCCESS`, which only an export has.
- Fix: A listed, unreadable manifest is also refused if the glob reads a direct subdirectory with part files or `.tsv` files.
- Rejected: Refusing every such manifest would fail unrelated inputs anywhere below it.
- Open: Named TSV files with another extension, whose names resemble unrelated inputs. `DeniedManifestTest.refusesAnUploadOfTsvFilesWithAnotherExtension` is expected to fail.
- Cost: `.tsv` files directly below another program's unreadable `_manifest.json` are refused.
- Test: `DeniedManifestTest.refusesAnUploadWhoseManifestIsUnreadable`
