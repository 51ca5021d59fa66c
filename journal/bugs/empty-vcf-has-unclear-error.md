# A zero-byte VCF file in a glob fails with an unclear error

- Found by: an independent tester (a model) of formats.
- Symptom: "the VCF header lacks a #CHROM line".
- Cause: The empty file was parsed as a header.
- Fix: The error says that the file is empty. Skipping it would hide a failed variant caller, because a VCF file without records still has a header.
- Cost: None.
- Test: `ExactRecordsTest.namesEmptyVcfFile`
