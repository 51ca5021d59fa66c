# ec2-drivers-exceed-max-machines

- **Found by:** an independent tester (a model) of the operator's tools. The related cases come from a reviewer (a model) who compared the code with the AWS documentation.
- **Symptom:** Two drivers with `--max-machines 3` launched 4 machines. A repeated order could carry another count under the same client token, and its refusal counted as "nothing launched".
- **Cause:** Each driver enforced the limit alone, without the other's open orders, by reducing orders.
- **Fix:** Drivers report the limit, and the leader, which knows all open orders, applies it. A driver executes an order completely or not at all. A failed order, a failed price call and a protected instance no longer block the other operations.
- **Cost:** None.
- **Test:** `FleetOrdersTest.keepsOpenOrdersOfAllPoolsWithinTheLimitOfTheDrivers`; `Ec2DriverIT`, against a mock. The failed order and price call have no test.
