# A worker stays quarantined after its blocked mount is replaced

- Found by: an independent tester (a model) of the detection of blocked mounts. It was a regression of dab5222a.
- Symptom: After `umount -l` and a new mount, an idle worker never reported the store as reachable.
- Cause: Its only probe, and its periodic lookup, stayed blocked on the old mount.
- Fix: Another probe follows after 20 s, doubling up to 10 minutes. The periodic lookups continue once the outage has ended.
- Cost: One more blocked thread per probe. After a long block, a replaced mount is noticed up to 10 minutes late.
- Test: `StoreClientTest.reportsOutageWhileMountBlocks`
