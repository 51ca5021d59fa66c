# recover_to_new_addresses_loses_race

- **Severity:** other: the documented move fails, with misleading advice
- **Promise:** C5 (other addresses); docs/coordinators.md, Recovery
- **Trigger:** One old coordinator still runs during `coordinator recover`; three coordinators start at new addresses.
- **Result:** All three exit with 8 and advise running `recover`, which has the same result again. Workaround: stop every old coordinator first.
- **Cause (from reading):** The fenced survivor creates the new epoch's descriptor with the old addresses (MemberSupervisor.java:187, GroupRegistry.java:135).
- **Runs at 059e595:** 2 of 2 fail, with two recoveries each; the control passes.

Found by an independent tester (a model) of the operator tools. Open: no fix has been tried.
