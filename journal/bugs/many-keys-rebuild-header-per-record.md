# With over 1,024 keys, `toFilePerKey` builds a header per record

- Found by: an independent tester (a model) of formats.
- Symptom: 61 s instead of 4.6 s with 1,025 samples.
- Cause: A full cache of encoders was cleared, so cyclic keys never hit.
- Fix: It holds 131,072 encoders, all but 1,024 by soft references, and derived VCF headers share their contigs.
- Cost: More heap in use until the collector needs it.
- Test: `ExactRecordsTest.reusesHeadersOfManyKeys`
