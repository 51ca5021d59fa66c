# Gaps and regressions in the protection of committed outputs

Found by an independent tester (a model) of the clients, who was asked to break 56b77da. The first three rows were regressions of that commit.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After an interrupted `put` of an output, a job read 56 of 1,000 rows. | The manifest is uploaded last, and without it the parts are plain files. | An empty claim precedes the files, as in an export. Uploading the manifest first was a wrong guess: other tools take it for completion. | `ExportContract.refusesAGlobOnAnInterruptedUpload` |
| A polled REST export never reported completion. | The result of an export that ended between requests was discarded, and each new one verified all files without a reply. | A result stays until it is received, and verification reports progress. | `ExportIT.requestReceivesTheResultOfAnExportThatEndedEarlier` |
| Another program's `_manifest.json` failed `put`. | Any invalid JSON was an error. | Only a file that names Spotline's format is parsed. | `ExportContract.ignoresAnotherProgramsManifestThatIsNotJson` |
| `put` replaced a committed part. | An equal manifest permitted any content, and links in the destination were not resolved. | Listed files must have their digests, which costs a second local read. Links are resolved. | `ExportContract.uploadsAManifestLastAndOnlyWithItsOwnFiles` and `ExportContract.refusesAnUploadThroughALinkIntoAnOutput` |
| `rows/*/part-00000.txt` read unlisted objects. | A literal last segment skipped the manifests. | It consults them. | `ExportContract.appliesTheManifestToALiteralLastSegment` |
| `out/rows` read unlisted objects (found by a second tester, in the fix of the previous row). | Every literal glob was exempt. | Only one that names the object is. | `ExportContract.refusesAGlobOnAnObjectThatTheManifestLacks` |
| `loadText` refused an output with an empty part (the second tester, in 88e2f5c). | The matched URI took part in the comparison of versions. | It does not. | `ExportContract.readsAnEmptyRangeOfAFileThatAGlobMatched` |
| A repeated export copied a damaged source again, and succeeded. | The source was not verified. | It is, before a copy is replaced. | `ExportContract.failsEveryExportOfADamagedSource` |
| A job committed inside another output, and a glob mixed their rows. | Submission lacked the check of `put`. | It has it. | `ExportIT.refusesAJobInsideACommittedOutput` |
| A glob over 1,000 key directories took 114 s. | Each directory listed the whole output. | One listing per output: 10 s on a loaded machine. | None, since only the time differs. |
| A deleted prefix "already exists" in a versioned MinIO bucket. | MinIO lists prefixes that hold only delete markers. | Each prefix is confirmed. | `MinioContractTest.deletesEveryVersionInAVersionedBucket` |
| What `define` printed preceded the job id and the JSON. | It ran with the client's standard output. | It prints to standard error. | `ExportIT.printsOnlyTheJobIdIfTheDefinitionPrints` |
