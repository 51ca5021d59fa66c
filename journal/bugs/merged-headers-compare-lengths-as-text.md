# Merged headers compare contig lengths as text

- Found by: a developer (a model), from a tester's find about [later headers](later-header-limit-counts-known-contigs.md).
- Symptom: Merging headers with `LN:9` and `LN:09` failed with "different assemblies". VCF's `length` had the same comparison.
- Cause: `SamHeaderMerger` and `VcfHeaderLine` compared the lengths as text.
- Fix: Both mergers ignore a number's padding, as the check of later headers does.
- Cost: None.
- Test: `ExactRecordsTest.ignoresLeadingZerosOfALengthInMergedHeaders`
