# The sequencing example loses the variants of a contig with a colon in its name

- Found by: an independent tester (a model) of formats.
- Symptom: The job completed without any variant on `HLA-A*01:01:01:01`.
- Cause: `bcftools mpileup -t CONTIG:START-END` selected nothing, and exited with 0.
- Fix: The region is a tab-separated file for `-T`. Quoting in braces depends on the version of htslib.
- Cost: None.
- Test: `SequencingInputsTest.callsVariantOnContigWithColon`
