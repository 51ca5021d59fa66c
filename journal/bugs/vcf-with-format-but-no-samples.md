# A VCF file with FORMAT but no samples is refused

- Found by: an independent tester (a model) of earlier leads.
- Symptom: Its records of 8 columns were refused.
- Cause: Records needed every column of the `#CHROM` line.
- Fix: Without samples, FORMAT is optional.
- Cost: None.
- Test: `ExactRecordsTest.readsVcfWithFormatButNoSamples`
