# Wall time fell after a recovery with slow writes

`ClockSkewTest.keepsWallTimeOfAStoreOutageAfterRecoveryOnAClockThatIsBehind` failed once in CI, at a load average of 110: 4.7 s after 5.6 s.

- **Cause (from reading):** A recovered leader measures the elapsed time between the modification times of two log entries. That omitted the time
  until the first entry was written, and the time in which the store made the second one durable.
- **Fix:** The leader reads its clock before the second write.
- **Open:** The log does not record the first latency, so wall time still falls if the downtime is shorter than that.
- **Test:** Its bounds are unchanged, but its downtime now includes that latency, so it no longer covers the open case. This change needs a
  second reader, and the open case needs a test.
