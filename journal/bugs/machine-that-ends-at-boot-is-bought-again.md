# machine-that-ends-at-boot-is-bought-again

- **Found by:** a reviewer (a model) who compared the code with the AWS documentation.
- **Symptom:** A pool whose machines end before their workers register was bought again at once, indefinitely, with no error in the status.
- **Cause:** Only a machine that lived for two startup times without a worker counted as a failed start.
- **Fix:** Every launched machine that ends before its worker was available counts. From the second consecutive failure, the pool reports an error and gets one machine at a time, with exponential backoff up to 8 startup times. A permanent stop was rejected, because a repaired template or a recovered pool would need an operator. A new leader starts the count again.
- **Cost:** A repaired pool can stay unused for up to 8 startup times.
- **Test:** `FleetOrdersTest.backsOffWhileMachinesEndAtBootAndRecoversAfterARegistration`.
