# An order without a result blocks the other pools

- Found by: an independent tester (a model) of the operator's tools.
- Symptom: While `CreateFleet` returned status 500 for the cheapest type, no other pool was used, and `cluster status` showed no error.
- Cause: An open order had no timeout, and counted as expected capacity and against the machine limit.
- Fix: After three deliveries without a result, the leader abandons the order and records a launch error. The order counts against the limit for one more
  startup time, after which the listing contains its machines. Deliveries are counted instead of time, so that an outage of the driver abandons nothing.
- Cost: If one driver is paused with an order for that long while another fails it twice, the late launch can exceed `--autoscale` until the surplus is released.
- Test: `FleetOrdersTest.usesAnotherPoolIfOrdersGetNoResult`, `MachineLedgerTest.countsAnAbandonedOrderUntilAListingMustContainItsMachines`
