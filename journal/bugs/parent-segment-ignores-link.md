# `LINK/../x` named another directory

Found by an independent tester (a model). A job and `put` read unrelated files.

- **Cause:** `Path.normalize` removes `..` from the text.
- **Fix:** `StorageUris.normalizePath` resolves a link before `..`. A glob with `..` after a wildcard is refused.
- **Cost:** A glob with `..` after a wildcard must be rewritten.
- **Test:** `LocalGlobTest.resolvesALinkBeforeAParentSegment`.
