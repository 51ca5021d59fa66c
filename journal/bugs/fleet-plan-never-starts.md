# fleet-plan-never-starts

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** No machine was ever ordered if a priced pool of the first report was withdrawn, or if a price differed in every report.
- **Cause:** The first plan waited until every proposed price had been offered again unchanged.
- **Fix:** It waits only until each pool that is still offered has one replicated price.
- **Cost:** None.
- **Test:** `FleetOrdersTest.plansAfterAPricedPoolOfTheFirstReportIsWithdrawn`, `plansOnceAPriceIsReplicatedAlthoughEachReportChangesIt`.
