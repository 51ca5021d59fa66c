# file_added_during_planning_gives_wrong_counts

- **Symptom:** A Parquet file with nulls arrived while a query was planned. `count(score)` counted its nulls, because the earlier footers had none.
- **Cause:** The planner and the leader listed the glob separately, and nothing compared the lists. Every table function was affected.
- **Fix:** A script lists each glob once. The graph carries a 64-bit hash of each file version (`PlannedListing`), and `SourcePinner` keeps only those files. If one has changed or is gone, `JobSubmitter` plans again, and refuses the third stale plan. A temporary cluster refuses the first.
- **Options:** One digest of the whole listing would make a query plan for ever in a directory that keeps growing. A refusal without a new plan would fail a query that directly follows a `COPY`, because the cleanup changes the parts' link counts.
- **Cost:** 8 bytes per file in the planner's reply; nothing in the decision log. A file that arrives between the listing and `define` is not read, but `read_vcf` loads its header, and a region read requires its index.
- **Tests:** `PlannedListingTest`, `SqlPlannerTest`

Found by an independent tester (a model) of the clients. Fixed.
