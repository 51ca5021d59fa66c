# An edit of a local input goes unnoticed after its link count changes

- Found by: a review (by a model) of the documented caveats.
- Symptom: A job read a mix of old and new bytes from a file that was edited in place, with its size and modification time restored,
  while its link count differed from that at submission. Conversely, `chmod` or a temporary hard link failed a job.
- Cause: The change time is the only evidence of such an edit, but metadata changes set it too. It was ignored while the link count
  differed, because the cleanup after a commit removes a link of each part.
- Fix: `LocalInputs` adds the file's XXH3 to its ETag. A file with another change time is current only if it has that digest, whatever its
  link count. A read that overlaps a change is repeated. Hashing every input was rejected: the submission would wait for the leader to
  read all of it. So a submission hashes 256 MiB per glob, and takes the digests of larger Spotline outputs from their manifests.
- Cost: A submission reads up to 256 MiB per local glob, and each process hashes a file once after a metadata change. A file without a
  digest fails the job after any metadata change, which now includes a new or removed hard link. `--resume` of a job of 0.3.0 repeats the
  stages that read local files, because their ETags differ.
- Test: `LocalInputsTest`
