"""Each check accepts a valid history, and rejects that history after one alteration."""

import unittest
from collections import defaultdict
from dataclasses import replace
from pathlib import Path

from promises.checks import CHECKS, find_violations
from promises.decision_log import decode_decision
from promises.history import (
    FAULT_FREE_KEY_PREFIX,
    Call,
    Decision,
    Event,
    Fault,
    FinalState,
    History,
    Json,
    OutputRead,
    ProcessEvent,
    Settings,
    SignalEffect,
    StoreRequest,
    Submission,
    TaskEvent,
)
from promises.mutants import MUTANTS, find_source

JOB_ID = "00000000000000aa"
OUTPUT_URI = "s3://output/job"
PART = f"_parts/{JOB_ID}/final/0f/part-00000.txt"
FILES = {"final/part-00000.txt": "digest"}
CHECKPOINT = f"cluster/state/checkpoints/{JOB_ID}/0/0-0c"
MANIFEST = "output/job/_manifest.json"


def create_call(operation: str, time: float, state: str, **fields: object) -> Call:
    report = dict[str, object](job_id=JOB_ID, name="job", state=state) | fields
    return Call(operation, "job", "leader", time, time + 0.1, 200, reports=[report])


def create_request(operation: str, path: str, time: float) -> StoreRequest:
    return StoreRequest(operation, path, time, time + 0.01, 200)


class HistoryTestCase(unittest.TestCase):
    """The valid history: stage 0 is saved at 13, and the job commits at 16."""

    def setUp(self) -> None:
        self.stages: list[Json] = [
            {"operator_names": ["probe-read"]},
            {"operator_names": ["probe-final"], "inputs": [{}]},
        ]
        self.submission = Submission("job", "chain", OUTPUT_URI, "adaptive", 1, 100, 10)
        self.submit = create_call("submit", 10.5, "running")
        self.saved_report = create_call(
            "get", 14, "running", checkpoints=["saved", "none"]
        )
        self.final_get = create_call(
            "get", 18, "completed", wall_seconds=7, compute_seconds=1, sha256="a"
        )
        self.final_report = self.final_get.reports[0]
        self.final_state = FinalState(30, [self.final_report], {}, [], [])
        self.output = OutputRead(OUTPUT_URI, 19, 19.1, JOB_ID, dict(FILES), [PART])
        self.upload = create_request("PUT_OBJECT", CHECKPOINT, 12)
        self.restore = create_request("GET_OBJECT", CHECKPOINT, 14)
        self.publication = create_request("PUT_OBJECT", MANIFEST, 16.5)
        self.deletion = create_request("DELETE_OBJECTS", CHECKPOINT, 17.5)
        self.events: list[Event] = [
            Settings(
                1,
                0,
                2,
                {"chain": FILES},
                defaultdict(lambda: self.stages),
            ),
            ProcessEvent("worker0-1", "start", 0),
            TaskEvent("job", "probe-read", 0, "start", 11, "worker0-1"),
            TaskEvent("job", "probe-read", 0, "end", 11.5, "worker0-1"),
            self.submission,
            self.submit,
            self.saved_report,
            self.final_get,
            self.final_state,
            self.output,
            self.upload,
            self.restore,
            self.publication,
            self.deletion,
        ]
        self.decisions: list[Decision] = []
        self.decision_writes: list[StoreRequest] = []
        self.add_decision(10.5, kind="submitted", key="job")
        self.add_decision(12.5, kind="stage_completed", stage=0, digests=["01"])
        self.add_decision(13, kind="saved", stage=0, object_ids=["0c"])
        self.add_decision(16, kind="commit", object_ids=["0f"])
        self.add_decision(17, kind="ended", state="completed")

    def add_decision(self, time: float, **fields: object) -> None:
        number = len(self.decisions) + 1
        self.decisions.append(Decision(number, 1, 1, [{"job_id": JOB_ID, **fields}]))
        self.decision_writes.append(
            create_request("PUT_OBJECT", f"cluster/state/decisions/{number}", time)
        )
        self.events += [self.decisions[-1], self.decision_writes[-1]]

    def assert_violation(
        self, check_name: str, text: str, *extra_events: Event
    ) -> None:
        violations = find_violations(History([*self.events, *extra_events]))
        self.assertIn(text, "\n".join(violations.get(check_name, [])), violations)


class CheckTest(HistoryTestCase):
    def test_accepts_valid_history(self) -> None:
        self.assertEqual({}, find_violations(History(self.events)))

    def test_every_check_has_a_mutant(self) -> None:
        self.assertEqual(set(CHECKS), set(MUTANTS))

    def test_every_mutant_matches_its_source(self) -> None:
        for check_name, mutant in MUTANTS.items():
            with self.subTest(check_name):
                source = find_source(mutant, Path(__file__).resolve().parents[2])
                self.assertIn(mutant.original, source.read_text())

    def test_rejects_other_bytes(self) -> None:
        self.output.files["final/part-00000.txt"] = "other"
        self.assert_violation("output_bytes", "differ from the failure-free run")

    def test_rejects_partial_output(self) -> None:
        read = OutputRead(OUTPUT_URI, 15, 15.1, errors=["file=x is not in a manifest"])
        self.assert_violation("output_bytes", "not in a manifest", read)

    def test_rejects_completion_before_publication(self) -> None:
        self.assert_violation(
            "output_visibility", "not visible later", OutputRead(OUTPUT_URI, 18.5, 18.6)
        )

    def test_rejects_visible_output_of_failed_job(self) -> None:
        self.final_report["state"] = "failed"
        self.assert_violation("output_visibility", "has visible output")

    def test_rejects_changed_output(self) -> None:
        read = replace(self.output, start=20, end=21, files={})
        self.assert_violation(
            "output_visibility", "changed after its publication", read
        )

    def test_rejects_publication_before_commit(self) -> None:
        self.publication.start = 15
        self.assert_violation("commit_protocol", "before its commit was logged")

    def test_rejects_second_manifest(self) -> None:
        self.assert_violation("commit_protocol", "written 2 times", self.publication)

    def test_accepts_only_the_users_deletion_of_moved_part(self) -> None:
        path = f"output/job/{PART}"
        self.events += [
            Fault("output_move", 25, [path], 1),
            create_request("DELETE_OBJECT", path, 25.5),
        ]
        self.assertEqual({}, find_violations(History(self.events)))
        deletion = create_request("DELETE_OBJECTS", path, 24)
        self.assert_violation("commit_protocol", "was deleted", deletion)

    def test_rejects_uncommitted_object(self) -> None:
        self.output.objects = [PART.replace("/0f/", "/0e/")]
        self.assert_violation("commit_protocol", "differ from those of the commit")

    def test_rejects_deletion_of_published_part(self) -> None:
        self.assert_violation(
            "commit_protocol",
            "was deleted",
            create_request("DELETE_OBJECT", f"output/job/{PART}", 25),
        )

    def test_rejects_two_jobs_on_one_path(self) -> None:
        report = {"job_id": "bb", "name": "rival", "state": "running"}
        self.assert_violation(
            "output_reservation",
            "at the same time",
            replace(self.submission, key="rival"),
            Call("submit", "rival", "leader", 11, 12, 200, reports=[report]),
            Call("get", "rival", "leader", 13, 14, 200, reports=[report]),
        )

    def test_rejects_two_jobs_on_nested_paths(self) -> None:
        report = {"job_id": "bb", "name": "rival", "state": "running"}
        for uri in (f"{OUTPUT_URI}/inner", "s3://output"):
            self.assert_violation(
                "output_reservation",
                "at the same time",
                replace(self.submission, key="rival", output_uri=uri),
                Call("submit", "rival", "leader", 11, 12, 200, reports=[report]),
                Call("get", "rival", "leader", 13, 14, 200, reports=[report]),
            )

    def test_rejects_reservation_by_ended_outer_job(self) -> None:
        self.assert_violation(
            "output_reservation",
            "was free",
            replace(self.submission, key="other", output_uri=f"{OUTPUT_URI}/inner"),
            Call("submit", "other", "leader", 20, 21, 409, "output_reserved"),
        )

    def test_rejects_refusal_of_free_path(self) -> None:
        self.assert_violation(
            "output_reservation",
            "was free",
            replace(self.submission, key="other", output_uri="s3://output/other"),
            Call("submit", "other", "leader", 11, 12, 409, "output_reserved"),
        )

    def test_rejects_entry_of_fenced_group(self) -> None:
        self.decisions[2].group_epoch = 2
        self.assert_violation("decision_log", "older epoch")

    def test_rejects_overwritten_entry(self) -> None:
        self.assert_violation("decision_log", "overwritten", self.decision_writes[0])

    def test_rejects_gap_in_decision_log(self) -> None:
        self.events.remove(self.decisions[1])
        self.assert_violation("decision_log", "number=2 is absent")

    def test_rejects_replaced_digests(self) -> None:
        self.add_decision(18, kind="stage_completed", stage=0, digests=["02"])
        self.assert_violation("decision_log", "two sets of digests")

    def test_rejects_save_before_upload(self) -> None:
        self.upload.fault, self.upload.end = "HOLD_BEFORE", 15
        self.assert_violation("checkpoint_durability", "was not stored")

    def test_rejects_save_before_multipart_completion(self) -> None:
        self.upload.operation = "COMPLETE_UPLOAD"
        self.assertEqual({}, find_violations(History(self.events)))
        self.upload.operation = "UPLOAD_PART"
        self.assert_violation("checkpoint_durability", "was not stored")

    def test_rejects_checkpoint_without_all_partitions(self) -> None:
        self.decisions[1].records[0]["digests"].append("02")
        self.assert_violation("checkpoint_durability", "an object per partition")

    def test_requires_an_object_for_each_run(self) -> None:
        self.decisions[1].records[0] |= {
            "digests": ["01", "02"],
            "task_indexes": [0, 0],
        }
        self.decisions[2].records[0]["object_ids"].append("0d")
        self.assert_violation("checkpoint_durability", "/0/0-0d was not stored")
        self.events.append(create_request("PUT_OBJECT", f"{CHECKPOINT[:-2]}0d", 12))
        self.assertEqual({}, find_violations(History(self.events)))

    def test_rejects_read_of_incomplete_checkpoint(self) -> None:
        self.restore.start = 12.5
        self.assert_violation("checkpoint_reads", "before its checkpoint was saved")

    def test_rejects_read_of_unlisted_object(self) -> None:
        self.restore.path += "d"
        self.assert_violation("checkpoint_reads", "does not list it")

    def test_rejects_lost_checkpoint_object(self) -> None:
        self.restore.status = 404
        self.assert_violation("checkpoint_reads", "was absent")

    def test_rejects_early_deletion(self) -> None:
        self.deletion.end = 15
        self.assert_violation("checkpoint_retention", "while it was needed")

    def test_rejects_report_of_unlogged_checkpoint(self) -> None:
        self.saved_report.start, self.saved_report.end = 12, 12.1
        self.assert_violation("checkpoint_reports", "before it was logged")

    def test_rejects_withdrawn_checkpoint(self) -> None:
        call = create_call("get", 15, "running", checkpoints=["none", "none"])
        self.assert_violation("checkpoint_reports", "went back", call)

    def test_rejects_partial_stage_list(self) -> None:
        call = create_call("get", 15, "stalled", checkpoints=[""])
        self.assert_violation("checkpoint_reports", "only some of the stages", call)

    def test_rejects_rerun_of_saved_stage(self) -> None:
        self.assert_violation(
            "no_rollback",
            "ran on the later",
            ProcessEvent("worker1-1", "start", 14),
            TaskEvent("job", "probe-read", 0, "start", 15, "worker1-1"),
        )

    def test_excuses_only_the_lineage_of_a_corrupt_checkpoint(self) -> None:
        self.events += [
            ProcessEvent("worker1-1", "start", 14),
            TaskEvent("job", "probe-read", 0, "start", 15, "worker1-1"),
        ]
        for path, time in ((CHECKPOINT.replace("/0/", "/2/"), 14), (CHECKPOINT, 15.5)):
            corruption = Fault("checkpoint_corruption", time, [path])
            self.assert_violation("no_rollback", "ran on the later", corruption)
        self.events.append(Fault("checkpoint_corruption", 14, [CHECKPOINT]))
        self.assertEqual({}, find_violations(History(self.events)))

    def test_excuses_only_one_sample_of_a_reused_stage(self) -> None:
        self.decisions[0].records.append(
            {"job_id": JOB_ID, "kind": "reused", "stage": 0, "paths": []}
        )
        self.events += [
            ProcessEvent("worker1-1", "start", 14),
            TaskEvent("job", "probe-read", 0, "start", 15, "worker1-1"),
        ]
        self.assertNotIn("no_rollback", find_violations(History(self.events)))
        other_task = TaskEvent("job", "probe-read", 1, "start", 15, "worker1-1")
        self.assert_violation("no_rollback", "ran on the later", other_task)

    def test_excuses_unlogged_object_only_after_an_earlier_store_kill(self) -> None:
        self.events.remove(self.upload)
        self.events.append(ProcessEvent("store-2", "start", 21))
        late_kill = ProcessEvent("store-1", "kill", 20)
        self.assert_violation("checkpoint_durability", "was not stored", late_kill)
        self.events.append(ProcessEvent("store-1", "kill", 12))
        self.assertEqual({}, find_violations(History(self.events)))

    def test_rejects_acknowledgement_before_logging(self) -> None:
        self.submit.end = 10.4
        self.assert_violation("submissions", "before it was in the decision log")

    def test_rejects_lost_submission(self) -> None:
        self.assert_violation(
            "submissions",
            "code=not_found",
            Call("get", "job", "leader", 12, 13, 404, "not_found"),
        )
        self.assert_violation(
            "submissions",
            "absent from a later list",
            Call("list", "", "former", 12, 13, 200),
        )

    def test_rejects_duplicate_job(self) -> None:
        self.assert_violation(
            "submissions",
            "several jobs",
            create_call("submit", 12, "running", job_id="bb"),
        )

    def test_rejects_lost_cancellation(self) -> None:
        self.assert_violation(
            "cancellations",
            "final state is completed",
            create_call("cancel", 12, "cancelled"),
        )

    def test_rejects_stale_state(self) -> None:
        self.assert_violation(
            "final_states", "and then had states", create_call("get", 20, "running")
        )

    def test_rejects_changed_final_report(self) -> None:
        self.assert_violation(
            "final_states",
            "report changed",
            create_call("get", 20, "completed", sha256="b"),
        )

    def test_rejects_unfinished_job(self) -> None:
        self.final_report["state"] = "running"
        self.assert_violation("completion", "is still running")

    def test_rejects_failure_of_valid_job(self) -> None:
        self.final_report |= {"state": "failed", "failure": "too many revocations"}
        self.assert_violation("completion", "too many revocations")

    def test_rejects_nondeterminism_without_rerun(self) -> None:
        self.submission.kind = "nondeterministic"
        self.final_report |= {"state": "failed", "failure": "random-tag"}
        self.assert_violation("completion", "random-tag")

    def test_accepts_failure_that_names_the_varying_function(self) -> None:
        self.submission.kind = "varying_jvm_order_pipe"
        self.final_report |= {"state": "failed", "failure": "varying-function"}
        self.assertNotIn("completion", find_violations(History(self.events)))
        self.final_report["failure"] = "digests differ"
        self.assert_violation("completion", "digests differ")

    def test_accepts_unrequested_key_only_after_varying_filter(self) -> None:
        failure = '{"message": "did not request", "operator_name": "slow-function"}'
        self.final_report |= {"state": "failed", "failure": failure}
        self.submission.kind = "varying_jvm_filter_partitioned_join"
        self.assertNotIn("completion", find_violations(History(self.events)))
        self.submission.kind = "varying_jvm_order_partitioned_join"
        self.assert_violation("completion", "did not request")

    def test_rejects_failure_of_reordering_job_without_faults(self) -> None:
        key = f"{FAULT_FREE_KEY_PREFIX}0"
        report = {"job_id": "bb", "name": key, "state": "failed"}
        self.final_state.reports.append(report | {"failure": "varying-function"})
        self.assert_violation(
            "completion",
            "varying-function",
            replace(self.submission, key=key, kind="varying_jvm_order_pipe"),
            Call("submit", key, "leader", 20, 21, 200, reports=[report]),
        )

    def test_rejects_work_lost_in_failover(self) -> None:
        self.assert_violation(
            "failover",
            "ran again",
            Fault("coordinator_kill", 12),
            TaskEvent("job", "probe-read", 0, "start", 15, "worker0-1"),
        )

    def test_rejects_progress_with_too_few_workers(self) -> None:
        self.submission.min_worker_count = 2
        self.assert_violation("stalls", "was running with fewer")
        self.assert_violation("stalls", "completed with fewer")

    def test_rejects_completion_of_tasks_in_a_shortage(self) -> None:
        self.submission.min_worker_count = 2
        self.saved_report.reports[0] |= {"state": "stalled", "stall_reason": "workers"}
        self.events += [
            ProcessEvent("worker1-1", "start", 0),
            ProcessEvent("worker1-1", "kill", 11),
        ]
        self.assertEqual({}, find_violations(History(self.events)))
        late_end = TaskEvent("job", "probe-final", 0, "end", 15.5, "worker0-1")
        self.assert_violation("stalls", "completed with fewer", late_end)

    def test_rejects_running_job_while_its_workers_are_paused(self) -> None:
        self.events += [
            Fault("worker_pause", 9, ["worker0-1"]),
            Fault("resume", 15, ["worker0-1"]),
        ]
        self.assert_violation("stalls", "was running with fewer")
        self.events.append(Fault("resume", 13, ["coordinator0-1"]))
        self.assertEqual({}, find_violations(History(self.events)))

    def test_rejects_running_job_without_progress(self) -> None:
        calls = [
            create_call("get", time, "running", compute_seconds=1) for time in (20, 100)
        ]
        self.assert_violation("stalls", "running without progress", *calls)

    def test_rejects_running_job_during_store_outage(self) -> None:
        outage = Fault("store_unreachable", 8, value=7)
        self.assert_violation("store_outages", "was still running", outage)
        self.saved_report.reports[0] |= {"state": "stalled", "stall_reason": "store"}
        self.assertEqual({}, find_violations(History([*self.events, outage])))

    def test_rejects_end_during_store_outage(self) -> None:
        outage = Fault("store_unreachable", 13.5, value=2)
        for state in ("failed", "completed"):
            self.saved_report.reports[0]["state"] = state
            self.assert_violation("store_outages", f"became {state}", outage)

    def test_rejects_wrong_times(self) -> None:
        self.final_report |= {"wall_seconds": 20, "compute_seconds": 0.05}
        self.assert_violation("accounting", "wall_seconds=20")
        self.assert_violation("accounting", "compute_seconds=0.05")

    def test_rejects_compute_time_beyond_the_lifetime_of_the_slots(self) -> None:
        self.final_report["compute_seconds"] = 20
        self.assert_violation("accounting", "expected 0.10 to 16.20")

    def test_rejects_compute_time_without_a_rebuild(self) -> None:
        self.final_report["compute_seconds"] = 0.15
        self.assertNotIn("accounting", find_violations(History(self.events)))
        self.events += [
            TaskEvent("job", "probe-read", 0, "start", 11.6, "worker0-1"),
            TaskEvent("job", "probe-read", 0, "end", 11.8, "worker0-1"),
        ]
        self.assert_violation("accounting", "compute_seconds=0.15, expected 0.20")

    def test_rejects_cancelled_job_without_compute_time(self) -> None:
        self.final_report |= {"state": "cancelled", "compute_seconds": 0}
        self.assert_violation("accounting", "compute_seconds=0")

    def lose_compute_time(self) -> tuple[ProcessEvent, ProcessEvent]:
        """The task ends at 11.5, its leader at 12, its worker at 12.2; epoch 2 starts at 12.5."""
        self.final_report |= {"state": "cancelled", "compute_seconds": 0}
        for decision in self.decisions[1:]:
            decision.leader_epoch = 2
        self.stage_record = self.decisions[1].records.pop()
        leader_stop = ProcessEvent("coordinator0-2", "stop", 12)
        worker_stop = ProcessEvent("worker0-1", "stop", 12.2)
        self.events += [leader_stop, worker_stop]
        return leader_stop, worker_stop

    def test_accepts_compute_time_lost_with_leader_and_worker(self) -> None:
        self.lose_compute_time()
        for state in ("cancelled", "failed"):
            self.final_report["state"] = state
            self.assertNotIn("accounting", find_violations(History(self.events)))

    def test_rejects_lost_compute_time_of_completed_job(self) -> None:
        self.lose_compute_time()
        self.final_report["state"] = "completed"
        self.assert_violation("accounting", "compute_seconds=0, expected 0.10")

    def test_rejects_lost_compute_time_of_completed_stage(self) -> None:
        self.lose_compute_time()
        self.decisions[1].records.append(self.stage_record)
        self.assert_violation("accounting", "compute_seconds=0, expected 0.10")

    def test_rejects_compute_time_without_the_divided_ranges(self) -> None:
        self.submission.kind = "slow_source_sums"
        self.assert_violation("accounting", "compute_seconds=1, expected 22.60")

    def test_rejects_lost_compute_time_if_worker_outlives_takeover(self) -> None:
        _, worker_stop = self.lose_compute_time()
        worker_stop.time = 12.6
        self.assert_violation("accounting", "compute_seconds=0, expected 0.10")

    def test_rejects_lost_compute_time_without_coordinator_kill(self) -> None:
        leader_stop, _ = self.lose_compute_time()
        self.events.remove(leader_stop)
        self.assert_violation("accounting", "compute_seconds=0, expected 0.10")

    def test_rejects_lost_compute_time_after_follower_kill(self) -> None:
        self.lose_compute_time()
        reply = create_call("get", 12.1, "running")
        self.assert_violation("accounting", "compute_seconds=0, expected 0.10", reply)

    def test_rejects_lost_compute_time_before_accounting_interval(self) -> None:
        self.lose_compute_time()
        event = TaskEvent("job", "probe-read", 1, "end", 10.9, "worker0-1")
        self.assert_violation("accounting", "compute_seconds=0, expected 0.10", event)

    def test_rejects_lost_compute_time_of_repeated_task(self) -> None:
        self.lose_compute_time()
        self.events.append(ProcessEvent("worker1-3", "start", 0))
        event = TaskEvent("job", "probe-read", 0, "end", 13.5, "worker1-3")
        self.assert_violation("accounting", "compute_seconds=0, expected 0.10", event)

    def test_rejects_lost_compute_time_of_job_that_ended_earlier(self) -> None:
        self.lose_compute_time()
        self.decisions[0].records.append(self.decisions[-1].records.pop())
        self.assert_violation("accounting", "compute_seconds=0, expected 0.10")

    def test_rejects_decreasing_times(self) -> None:
        self.saved_report.reports[0] |= {"wall_seconds": 8, "compute_seconds": 2}
        self.assert_violation("monotonic_times", "wall_seconds fell from 8")
        self.assert_violation("monotonic_times", "compute_seconds fell from 2")

    def test_accepts_any_order_of_times_in_concurrent_calls(self) -> None:
        call = create_call("get", 14.05, "running", wall_seconds=3)
        call.end = 14.06
        self.assertEqual({}, find_violations(History([*self.events, call])))

    def test_rejects_remaining_command(self) -> None:
        self.final_state.hanging_command_count = 1
        self.assert_violation("cleanup", "hanging commands")

    def test_rejects_jvm_that_survives_its_supervisor(self) -> None:
        effect = SignalEffect("worker0-1", "kill", 25, 1, False)
        self.assert_violation("internal_errors", "still ran after a kill", effect)

    def test_rejects_remaining_checkpoint(self) -> None:
        self.final_state.temporary_objects.append(CHECKPOINT)
        self.assert_violation("cleanup", "remains")

    def test_excuses_only_uploads_after_the_second_cleanup(self) -> None:
        path = f"{CHECKPOINT}e"
        self.final_state.temporary_objects.append(path)
        self.assert_violation("cleanup", "remains")
        self.assert_violation(
            "cleanup", "remains", create_request("PUT_OBJECT", path, 20)
        )
        self.final_state.file_times[path] = 20
        self.assert_violation("cleanup", "remains")
        self.final_state.file_times[path] = 28
        self.assertEqual({}, find_violations(History(self.events)))

    def test_rejects_abandoned_multipart_upload(self) -> None:
        self.final_state.unfinished_uploads.append(CHECKPOINT)
        creation = create_request("CREATE_UPLOAD", CHECKPOINT, 12)
        self.assert_violation("cleanup", "the multipart upload", creation)

    def test_rejects_crash(self) -> None:
        self.assert_violation(
            "internal_errors", "exited", ProcessEvent("worker0-1", "exit", 25)
        )

    def test_reports_truncated_decision(self) -> None:
        self.assertNotEqual("", decode_decision(1, b"\x1a\x05\x08").error)
