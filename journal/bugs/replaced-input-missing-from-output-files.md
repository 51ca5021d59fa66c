# `listOutputFiles` omits a file that replaced an input

- Found by: an independent tester (a model) of formats.
- Symptom: After `sed -i`, the job completed without rows.
- Cause: Inputs were recognized by name.
- Fix: They are recognized by device and inode. An open descriptor keeps the inode number from being reused.
- Cost: None.
- Test: `ExactRecordsTest.listsFileThatReplacedInput`
