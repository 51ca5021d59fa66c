# The VCF index ignores `FORMAT/LEN`

- Found by: a review of the specifications (by a model).
- Symptom: Region queries missed reference blocks of VCF 4.5.
- Cause: The end came from REF, END and SVLEN alone.
- Fix: It also covers the samples' largest LEN.
- Cost: None.
- Test: `ExactRecordsTest.indexesLengthOfReferenceBlock`
