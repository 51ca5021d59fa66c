# A manifest listed only one of two files with the same path

- Found by: an independent tester (a model), from reading. It was confirmed in a unit test, and not on a cluster.
- Trigger: Different keys get different names, so it takes a custom `OutputFormat` whose index can be named like another file. With the extension `.gz`, the index `.idx.gz` of the key `a` is the file of the key `a.gz.idx`. Two tasks must write them.
- Cause: `FileLists.expandLists` collected the files in a map by path.
- Fix: It refuses a second file with another length or checksum, which fails the job with that path before anything is published.
- Rejected: Refusing such extensions, which are harmless with almost all keys.
- Cost: None.
- Test: `FileListsTest`
