# recover-to-new-addresses-loses-race

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** While one old coordinator ran, the coordinators at new addresses exited after each `coordinator recover`.
- **Cause:** The survivor created the new epoch's descriptor with the old addresses, although it could not form a group.
- **Fix:** After a recovery, a coordinator creates the descriptor only if a majority of its group replies. A running majority of the old group still forms the new one, as a recovery in place requires; the error then says to stop it.
- **Cost:** None.
- **Test:** `GroupFailureTest.leavesTheNewEpochToOtherAddressesWhileAMinorityOfTheOldGroupRuns`.
