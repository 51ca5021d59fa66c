# recover_forgets_prices

- **Symptom:** `coordinator recover` lost an acknowledged price.
- **Cause:** `setPrice` replied before the record was in the decision log.
- **Fix:** It waits for that, as `setStatistics` does.
- **Cost:** One write to the store per price; during a store outage the request gets 503.
- **Test:** `RecoveryTest.keepsAcknowledgedPrice`

Found by an independent tester (a model) of the operator tools. Fixed.
