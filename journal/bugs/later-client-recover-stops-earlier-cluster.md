# later_client_recover_stops_earlier_cluster

- **Severity:** other: the cluster cannot start until it is upgraded
- **Promise:** T11, C5; docs/operating.md: the other commands of a client with another version work
- **Result:** The command exits with 0. The 0.2.0 coordinators then exit: the entry has format version 3.
- **Cause (from reading):** DecisionLog.java:132 and StoredFormat.java:25 write the fence with the client's version.
- **Runs at 059e595:** 2 of 2 fail; the control passes.

Found by an independent tester (a model) of the operator tools. Open: no fix has been tried.
