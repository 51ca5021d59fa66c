# task-log-lines-lost-without-leader

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** 24 tasks of one worker printed 100 KB each while the leader restarted. Over half of the lines were lost, without a statement.
- **Cause:** The worker retained 1 MiB, whatever its slot count.
- **Fix:** It retains 1 MiB per slot. Of dropped batches it keeps each attempt's last line, whose number makes readers state the omission.
- **Cost:** Up to 1 MiB of heap per slot during an outage.
- **Test:** `LogSenderTest`.
