# Attempts stay blocked on a mount that has been replaced

- Found by: an independent tester (a model) of [the repeated probe](worker-stays-quarantined-after-remount.md). 0.3.0 hangs too.
- Symptom: After `umount -l` and a new mount, the job was `running` for 300 s without progress or a stall reason. Before that fix it was `stalled`.
- Cause: A later probe ends the outage, but nothing ends the attempts that are blocked on the old mount. In one case a later attempt did not finish either, for an unknown reason.
- Fix: None was attempted.
- Test: None. The tester used bindfs and SIGSTOP.
