"""Each exemption of a check applies only to the histories that have its reason."""

from dataclasses import replace

from promises.checks import find_violations
from promises.history import (
    Call,
    Event,
    Fault,
    History,
    ProcessEvent,
    TaskEvent,
)
from promises.test_checks import (
    CHECKPOINT,
    JOB_ID,
    MANIFEST,
    PART,
    HistoryTestCase,
    create_call,
    create_request,
)


class ExemptionTest(HistoryTestCase):
    def assert_no_violation(self, check_name: str, *extra_events: Event) -> None:
        self.assertNotIn(
            check_name, find_violations(History([*self.events, *extra_events]))
        )

    def test_excuses_only_reused_inputs_of_a_sample(self) -> None:
        self.stages.append({"operator_names": [], "inputs": [{"stage_index": 1}]})
        record = {"job_id": JOB_ID, "kind": "reused", "stage": 1, "paths": []}
        self.decisions[0].records.append(record)
        self.events.append(ProcessEvent("worker1-1", "start", 14))
        self.events += [
            TaskEvent("job", "probe-read", index, "start", 15, "worker1-1")
            for index in (0, 1)
        ]
        self.assert_violation("no_rollback", "ran on the later")
        self.decisions[0].records.append(record | {"stage": 0})
        self.assert_no_violation("no_rollback")

    def test_excuses_a_rollback_only_after_damage_to_the_own_output(self) -> None:
        self.events.append(ProcessEvent("worker1-1", "start", 14))
        self.events.append(TaskEvent("job", "probe-read", 0, "start", 15, "worker1-1"))
        self.stages[1]["output_name"] = "final"
        self.stages.append({"operator_names": [], "output_name": "unrelated"})
        for time, targets in (
            (14, ["another job", "final"]),
            (16, [JOB_ID, "final"]),
            (14, [JOB_ID, "unrelated"]),
        ):
            damage = Fault("output_damage", time, targets)
            self.assert_violation("no_rollback", "ran on the later", damage)
        damage = Fault("output_damage", 14, [JOB_ID, "final"])
        self.assert_no_violation("no_rollback", damage)

    def test_excuses_only_the_corrupt_object_after_its_corruption(self) -> None:
        self.restore.status, self.deletion.end = 404, 15
        for path, time in ((CHECKPOINT.replace("/0-", "/1-"), 13), (CHECKPOINT, 15.5)):
            corruption = Fault("checkpoint_corruption", time, [path])
            self.assert_violation("checkpoint_reads", "was absent", corruption)
            self.assert_violation(
                "checkpoint_retention", "while it was needed", corruption
            )
        self.events.append(Fault("checkpoint_corruption", 13, [CHECKPOINT]))
        self.assertEqual({}, find_violations(History(self.events)))

    def test_rejects_running_job_while_its_workers_are_partitioned(self) -> None:
        partition = Fault("coordinators_unreachable", 9, ["worker0-1"], 6)
        self.assert_violation("stalls", "was running with fewer", partition)
        self.assert_no_violation("stalls", replace(partition, value=4))

    def test_excuses_wall_time_only_after_a_start_on_a_stepped_clock(self) -> None:
        self.final_report["wall_seconds"] = 10.5
        self.events.append(Fault("clock_step", 11, ["coordinator0-1"], 30))
        self.assert_violation("accounting", "wall_seconds=10.5")
        start = ProcessEvent("coordinator0-2", "start", 12)
        self.assert_no_violation("accounting", start)
        self.final_report["wall_seconds"] = 30
        self.assert_violation("accounting", "wall_seconds=30", start)

    def test_excuses_a_lost_worker_only_for_its_overlap_with_the_job(self) -> None:
        self.final_report["compute_seconds"] = 20
        loss = ProcessEvent("worker1-1", "stop", 7)
        self.assert_violation("accounting", "to 18.20", loss)
        self.assert_no_violation("accounting", replace(loss, time=12))

    def test_rejects_excess_compute_time_of_a_running_job(self) -> None:
        self.saved_report.reports[0]["compute_seconds"] = 9
        self.assert_violation("accounting", "all jobs had compute_seconds=9.00")

    def test_rejects_compute_time_without_the_rebuild_of_a_lost_result(self) -> None:
        self.final_report["compute_seconds"] = 0.15
        self.assert_violation(
            "accounting",
            "compute_seconds=0.15, expected 0.20",
            ProcessEvent("worker0-1", "stop", 12.6),
            ProcessEvent("worker1-1", "start", 0),
            TaskEvent("job", "probe-read", 0, "start", 12.7, "worker1-1"),
            TaskEvent("job", "probe-read", 0, "end", 12.9, "worker1-1"),
        )

    def test_rejects_compute_time_that_omits_tasks_after_a_report(self) -> None:
        self.saved_report.reports[0]["compute_seconds"] = 1.5
        self.events += [
            TaskEvent("job", "probe-final", 0, "start", 14.5, "worker0-1"),
            TaskEvent("job", "probe-final", 0, "end", 15, "worker0-1"),
        ]
        self.assert_violation("accounting", "compute_seconds=1, expected 1.10")
        self.assert_no_violation("accounting", Fault("worker_pause", 12))

    def test_rejects_compute_time_beyond_the_logged_long_tasks(self) -> None:
        self.submission.kind = "long_tasks"
        self.final_report["compute_seconds"] = 3
        self.assert_violation("accounting", "compute_seconds=3, expected 0.10 to 2.00")

    def test_rejects_decreasing_times_in_a_list(self) -> None:
        listing = create_call("list", 15, "running", billed_worker_seconds=3)
        self.assert_violation(
            "monotonic_times", "billed_worker_seconds fell from 3", listing
        )

    def test_excuses_manifest_after_a_move_only_with_a_former_leader(self) -> None:
        self.events += [
            Fault("output_move", 20, [MANIFEST], 1),
            create_request("PUT_OBJECT", MANIFEST, 22),
        ]
        self.assert_violation("commit_protocol", "written 2 times")
        self.decisions[-1].leader_epoch = 2
        self.assert_no_violation("commit_protocol")

    def test_excuses_refusal_only_while_an_inner_job_has_attempts(self) -> None:
        self.final_report["state"] = "cancelled"
        self.events += [
            replace(self.submission, key="outer", output_uri="s3://output"),
            Call("submit", "outer", "leader", 20, 21, 409, "output_exists"),
        ]
        deletion = create_request("DELETE_OBJECTS", f"output/job/{PART}", 19)
        self.assert_violation("output_reservation", "was free", deletion)
        self.assert_no_violation("output_reservation", replace(deletion, end=22))

    def test_rejects_work_lost_in_a_pause_of_the_leader(self) -> None:
        self.events += [
            Fault("coordinator_pause", 12),
            TaskEvent("job", "probe-read", 0, "start", 15, "worker0-1"),
        ]
        self.assert_violation("failover", "ran again")
        self.assert_no_violation("failover", Fault("worker_kill", 13))

    def test_excuses_only_exits_that_a_disk_fault_can_cause(self) -> None:
        self.events += [
            ProcessEvent("worker0-2", "start", 20),
            ProcessEvent("worker0-2", "exit", 25),
            Fault("full_disk", 12, ["worker0-1"]),
            Fault("partition_corruption", 26, ["worker0-3"]),
        ]
        free_disk = Fault("free_disk", 13, ["worker0-1"])
        self.assert_violation("internal_errors", "exited", free_disk)
        self.assert_no_violation("internal_errors", replace(free_disk, time=24))

    def test_rejects_exit_of_a_coordinator_with_a_corrupt_disk(self) -> None:
        self.assert_violation(
            "internal_errors",
            "exited",
            Fault("corrupt_disk", 19, ["coordinator0-1"]),
            ProcessEvent("coordinator0-2", "start", 20),
            ProcessEvent("coordinator0-2", "exit", 25),
        )

    def test_rejects_outputs_of_one_program_with_different_files(self) -> None:
        self.submission.kind = "random_jar:24000-0-0"
        self.events = [
            event for event in self.events if not isinstance(event, TaskEvent)
        ]
        self.assertEqual({}, find_violations(History(self.events)))
        read = replace(self.output, files={"cohort/part-00000.txt": "other"})
        self.assert_violation("output_bytes", "differ from", read)
