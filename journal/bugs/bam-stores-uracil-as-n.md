# BAM output stores U as N

- Found by: a review of the specifications (by a model).
- Symptom: RNA bases were lost.
- Cause: U had no code.
- Fix: U has the code of T, as in current htslib.
- Cost: None.
- Test: `ExactRecordsTest.storesUracilAsThymine`
