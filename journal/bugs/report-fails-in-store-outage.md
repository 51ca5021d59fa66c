# report_fails_in_store_outage

- **Symptom:** The report of a job with retained data failed after 60 s during a store outage.
- **Cause:** The client asked whether the data was still retained, which needs the decision log.
- **Fix:** The client prints the report without the retention time unless the leader confirms that within 5 s.
- **Cost:** During an outage, the report takes 5 s longer.
- **Test:** `ApiClientTest.omitsRetentionThatAStoreOutageLeavesUnconfirmed`

Found by an independent tester (a model) of the commit verification. Fixed.
