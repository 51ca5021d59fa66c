# A read of one base loses quality 9

- Found by: an independent tester (a model) of formats.
- Symptom: BAM to BAM gave no quality.
- Cause: The character of quality 9 is `*`, which also means none.
- Fix: The BAM reader gives `**` for that read. Giving absent qualities a new value instead would turn the `*` of saved stages and of existing programs into quality 9.
- Cost: None.
- Test: `ExactRecordsTest.keepsQualityNineOfSingleBase`
