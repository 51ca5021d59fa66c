# deletion_by_name_or_absence

Found by an independent tester (a model) of the operator's tools, and by a reviewer (a model). Fixed.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After an upgrade, the cache's collector deleted a committed output under `caches/NAME/0/`. | Each caller of `deletePrefix` decided alone what was its own, mostly from a directory's name. | `ClusterStore` deletes only objects whose whole names `StoreLayout` accepts, also among old versions and uploads. | `ForeignFilesTest.deletesOnlyItsOwnObjectsUnderAPrefix` |
| `export` replaced, and `down --delete` erased, a user's files. A job completed in a path with data. | Four callers took a listing's first page for all of it. | `containsEntry` follows the token to the last page. The eraser no longer infers anything from an empty listing. | `ExportContract.findsAForeignObjectAfterAnEmptyPage` |
| A second local cluster took over a stopped one's store, and then erased it. | With equal addresses, it looked like the first with empty disks. | Members record a hash of their credentials, and self-repair requires the same. | `AutomaticRecoveryTest.waitsForRecoverInTheStoreOfOtherCredentials` |
| A cluster on a copy of the store read and deleted the original's SELECT results. | It used the job's recorded output URI. | It derives the URI from its own store. | `PlanningTest.readsAndDeletesTheResultInACopyOfTheStore` |
| In a moved store, an unfinished SELECT could neither complete nor be cancelled. | The same | A recovery gives each SELECT its output in the current store. | The same |
| In a moved store, an unfinished job discarded its intact cache entries. | The commit looked for their files under the old URI. | It relocates the submission, as the scheduler does. | `ReusedPartsTest` |
| `put` of a downloaded copy added files to a committed output. | An equal manifest permitted any write to that output. | It permits only the files that it lists. | `ExportContract.addsNoFileToAnOutputInARepeatedUpload` |
| Another owner's token emptied a cache with a small `--cache-size`. | The newest job set the limit. | Only the owner and admins change it. Another token's job keeps it, and is refused if it asks for another. | `TokenTest.letsOnlyTheOwnerAndAdminsChangeTheSizeLimitOfACache` |
| An interrupted `down --delete` failed at every repetition. | The repetition replayed a half-deleted log. | The eraser first writes the group's descriptor to `groups/0/erasure`, and deletes that last. No coordinator starts while it exists. | `ForeignFilesTest.continuesAnErasureAfterAnyDeletion` |

- **Options:** The credentials could be in the descriptor, but that is immutable, and an operator can replace them. The lease can be absent for the first 5 s.
  Skipping empty pages in the S3 client would not have covered a page that has only a directory marker.
- **Cost:** A few requests at a coordinator's start. A new kind of object must be added to `StoreLayout`, or it is never deleted.
- **Limits:** A store that 0.6.0 has never run on has no record of its credentials, and self-repair accepts it, so that an upgrade may replace the disks.
