# The sequencing example fails without mapped reads

- Found by: an independent tester (a model) of formats.
- Symptom: `key="variants" has no header`, and no outputs.
- Cause: Only bcftools supplied the VCF header, and it never ran.
- Fix: The example passes a header with the contigs and samples.
- Cost: The order of the header lines changes.
- Test: `SequencingInputsTest.writesHeaderWithoutMappedReads`
