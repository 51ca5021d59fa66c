# htsjdk fails on the CSI index

- Found by: a review of the specifications (by a model).
- Symptom: Its query for unplaced reads failed.
- Cause: It seeks to the offset of a contig's last bin, which was the pseudo-bin.
- Fix: The pseudo-bin comes first in a CSI index.
- Cost: None.
- Test: `ExactRecordsTest.writesPseudoBinFirstInCsi`, which checks the order but does not run htsjdk
