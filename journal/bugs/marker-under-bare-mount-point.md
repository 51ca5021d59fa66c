# A job that is submitted while its output's volume is unmounted stalls after the mount

- Found by: an independent tester (a model) of the core. 0.3.0, which has no marker, completes.
- Symptom: Every sink attempt fails with ".marker is absent", although the volume is mounted everywhere.
- Cause: The leader creates the marker wherever the path leads at the submission, and records that directory as the volume.
- Fix: None. Moving the marker to whatever is mounted later would also move it to a bare mount point, which the marker exists to prevent.
  Waiting for each volume of `/etc/fstab` misses volumes that other means mount, and stalls valid jobs under an optional `nofail` entry, such as `/mnt` on cloud images. Neither was built.
- Test: `MarkerCreatorTest.marksTheVolumeThatIsMountedAfterTheSubmission` is expected to fail.
