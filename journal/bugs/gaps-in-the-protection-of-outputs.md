# Gaps and regressions in the protection of committed outputs

Found by an independent tester (a model) of the clients, who was asked to break 56b77da. The first three rows were regressions of that commit.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After an interrupted `put` of an output, a job read 56 of 1,000 rows. | The manifest was uploaded last, a wrong guess: without it, the parts are plain files. | It goes first, and `_SUCCESS` last. | `ExportContract.uploadsAManifestFirstAndOnlyWithItsOwnFiles` |
| A polled REST export never reported completion. | The result of an export that ended between requests was discarded, and each new one verified all files without a reply. | A result stays until it is received, and verification reports progress. | `ExportIT.requestReceivesTheResultOfAnExportThatEndedEarlier` |
| Another program's `_manifest.json` failed `put`. | Any invalid JSON was an error. | Only a file that names Spotline's format is parsed. | `ExportContract.ignoresAnotherProgramsManifestThatIsNotJson` |
| `put` replaced a committed part. | An equal manifest permitted any content, and links in the destination were not resolved. | Listed files must have their digests, which costs a second local read. Links are resolved. | The first test, and `ExportContract.refusesAnUploadThroughALinkIntoAnOutput` |
| `rows/*/part-00000.txt` read unlisted objects. | A literal last segment skipped the manifests. | It consults them. | `ExportContract.appliesTheManifestToALiteralLastSegment` |
| A repeated export copied a damaged source again, and succeeded. | The source was not verified. | It is, before a copy is replaced. | `ExportContract.failsARepeatedExportOfADamagedSource` |
| A job committed inside another output, and a glob mixed their rows. | Submission lacked the check of `put`. | It has it. | `ExportIT.refusesAJobInsideACommittedOutput` |
| A glob over 1,000 key directories took 114 s. | Each directory listed the whole output. | One listing per output: 10 s on a loaded machine. | None, since only the time differs. |
| A deleted prefix "already exists" in a versioned MinIO bucket. | MinIO lists prefixes that hold only delete markers. | Each prefix is confirmed. | `MinioContractTest.deletesEveryVersionInAVersionedBucket` |
| What `define` printed preceded the job id and the JSON. | It ran with the client's standard output. | It prints to standard error. | `ExportIT.printsOnlyTheJobIdIfTheDefinitionPrints` |
