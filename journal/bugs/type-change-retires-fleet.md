# A change of instance types retires the whole fleet

- Found by: an independent tester (a model) of the operator's tools.
- Symptom: After `ec2-driver` restarted with other types, all workers drained before a replacement existed. With `--autoscale 1` the job never continued.
- Cause: A pool that was no longer offered got the target 0, outside `PoolAllocator` and its floor.
- Fix: Such pools form the last spot tier of the allocator, and are exchanged like dear ones.
- Cost: Workers of the old types stay while the new types lack capacity, or while the machine limit leaves no room above the floor.
- Test: `FleetOrdersTest.keepsWorkersOfAWithdrawnPoolUntilReplacementsRegister`. `releasesPoolThatIsNoLongerOfferedUnlessTheDriverIsSilent` now registers the replacements first.
