# The unreadable manifest of an uploaded output counts as absent

- Found by: two independent testers (models), of formats and of the first fix.
- Symptom: With `GetObject` on the files only, a job read the empty strings of an uploaded TSV output as null.
- Cause: The [earlier fix](denied-manifest-is-ignored.md) required `_SUCCESS`, which only an export has. A second one guessed from file names,
  and missed other extensions, directories per key, the URIs of `ls`, and a wildcard in the output's name.
- Fix: Names no longer count. `DeniedManifests` refuses a listed, unreadable manifest wherever it could list the files:
  one or two directories above them, or above `_parts/`.
- Rejected: A marker that `put` leaves would miss earlier uploads, and copies by other tools.
- Cost: Files one or two directories below another program's unreadable `_manifest.json` are refused. The error says what to allow.
- Test: `DeniedManifestTest`
