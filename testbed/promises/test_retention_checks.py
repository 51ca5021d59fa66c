"""The checks of resumed jobs, retention, exports and counters reject altered histories."""

from dataclasses import replace

from promises.checks import find_violations
from promises.counting_reference import EXPECTED_COUNTERS, REJECTED_IDS
from promises.decision_log import (
    CONTENT_OBJECT_ID,
    Message,
    decode_commit,
    decode_decision,
)
from promises.history import (
    Call,
    ExportRead,
    FinalRetention,
    History,
    Settings,
    Submission,
)
from promises.test_checks import (
    CHECKPOINT,
    FILES,
    JOB_ID,
    HistoryTestCase,
    create_request,
)

RESUMING_ID = "00000000000000bb"
EXPORT = "output/exports/job/"
FILE_LIST = f"output/job/_parts/{JOB_ID}/files/0e/part-00000.file-list"


def create_listing(time: float, *job_ids: str) -> Call:
    reply = {"jobs": [{"job_id": job_id} for job_id in job_ids]}
    return Call("list_retained", "", "leader", time, time + 0.1, 200, reply=reply)


def encode_fields(numbers: list[int], content: bytes) -> bytes:
    """Nest `content` of under 128 bytes in Protocol Buffers fields, the outermost first."""
    for number in reversed(numbers):
        tag = number << 3 | 2
        content = bytes([tag & 0x7F | 0x80, tag >> 7, len(content)]) + content
    return content


class RetentionCheckTest(HistoryTestCase):
    """The job retains data from 17 until its deletion at 22, and is resumed from 20 to 25."""

    def setUp(self) -> None:
        super().setUp()
        (settings,) = History(self.events).select_events(Settings)
        stages = settings.stages["chain"]
        stages[1]["operator_names"] += ["changed-map", "throwing-filter"]
        self.submission.kind = "resumable_fixed"
        self.submission.retention_seconds = 100
        self.submission.retains_completed = True
        self.final_report |= {
            "retained_until_epoch_seconds": 117,
            "counters": {name: str(value) for name, value in EXPECTED_COUNTERS.items()},
            "rejected_record_count": len(REJECTED_IDS),
        }
        self.resuming = Submission(
            "resuming", "resumable_salted", "s3://output/new", "adaptive", 1, 0, 20
        )
        self.resuming.resumed_job_id = JOB_ID
        self.resuming_report = self.final_report | {
            "job_id": RESUMING_ID,
            "name": "resuming",
            "wall_seconds": 5,
            "retained_until_epoch_seconds": 0,
            "reused_stages": [0],
        }
        self.final_state.reports.append(self.resuming_report)
        self.add_decision(20.5, job_id=RESUMING_ID, kind="submitted", key="resuming")
        self.add_decision(
            20.5, job_id=RESUMING_ID, kind="reused", stage=0, paths=[CHECKPOINT]
        )
        self.add_decision(25, job_id=RESUMING_ID, kind="ended", state="completed")
        self.deletion.start, self.deletion.end = 26, 26.1
        self.export = Call(
            "export", "job", "leader", 19, 20, 200, reply={"is_complete": True}
        )
        self.export_read = ExportRead(
            "job", 21, 21.1, True, FILES | {"_manifest.json": ""}
        )
        self.events += [
            self.resuming,
            Call("submit", "resuming", "leader", 20.4, 20.6, 200),
            Call(
                "get",
                "resuming",
                "leader",
                26,
                26.1,
                200,
                reports=[self.resuming_report],
            ),
            create_listing(19, JOB_ID),
            Call("delete_retained", "job", "leader", 22, 22.1, 200),
            create_listing(23),
            self.export,
            self.export_read,
        ]

    def test_accepts_valid_history(self) -> None:
        self.assertEqual({}, find_violations(History(self.events)))

    def test_rejects_reuse_after_changed_argument_or_code(self) -> None:
        self.resuming_report["reused_stages"] = [0, 1]
        self.assert_violation("resumption", "reuses stages=[1]")
        self.resuming.kind = "resumable_revised"
        self.assert_violation("resumption", "reuses stages=[1]")

    def test_rejects_reuse_after_changed_input(self) -> None:
        self.submission.kind = "resumable_failing_mutable"
        self.assert_violation("resumption", "reuses stages=[0]")

    def test_rejects_resumption_without_reuse(self) -> None:
        self.resuming_report["reused_stages"] = []
        self.assert_violation("resumption", "does not reuse")

    def test_rejects_resumption_after_deletion(self) -> None:
        self.resuming.time = 22.5
        self.assert_violation("resumption", "accepted after the deletion")

    def test_rejects_refusal_during_retention(self) -> None:
        call = Call("submit", "resuming", "leader", 20, 20.1, 409, "not_resumable")
        self.assert_violation("resumption", "was refused", call)

    def test_rejects_deletion_of_retained_checkpoint(self) -> None:
        self.deletion.end = 19
        self.assert_violation("retention", "checkpoint stage=0 was deleted")

    def test_accepts_release_after_a_completion_that_only_the_end_logs(self) -> None:
        self.resuming_report["reused_stages"] = []
        self.deletion.end = 19
        for decision in self.decisions:
            decision.records[:] = [
                record
                for record in decision.records
                if record["kind"] != "reused" and record.get("stage") != 1
            ]
        self.assert_violation("retention", "checkpoint stage=0 was deleted")
        job_id = b"\x09" + bytes.fromhex(JOB_ID)[::-1]
        retained_sink = encode_fields([233, 2, 4, 2], b"\x08\x01")
        end = job_id + encode_fields([12], b"") + retained_sink

        entry = decode_decision(1, encode_fields([3, 2, 2, 2], end))
        self.decisions[4].records.extend(entry.records)

        self.assertNotIn("retention", find_violations(History(self.events)))

    def test_decodes_the_object_id_of_inline_content(self) -> None:
        content = encode_fields([280], b"rejected row")
        object_id = encode_fields([3], bytes.fromhex(JOB_ID)[::-1])
        for output, expected_id in (
            (object_id + content, JOB_ID),
            (content, CONTENT_OBJECT_ID),
        ):
            commit = decode_commit(Message(encode_fields([1], output)))
            self.assertEqual([expected_id], commit["object_ids"])

    def test_rejects_deletion_of_reused_object(self) -> None:
        self.deletion.end = 24
        self.assert_violation("retention", f"reuses {CHECKPOINT}, which was deleted")

    def test_rejects_wrong_listings(self) -> None:
        self.assert_violation("retention", "absent from a list", create_listing(19))
        self.assert_violation(
            "retention", "after its deletion", create_listing(23, JOB_ID)
        )
        self.assert_violation(
            "retention", "retains no data", create_listing(27, RESUMING_ID)
        )

    def test_rejects_wrong_expiry(self) -> None:
        self.final_report["retained_until_epoch_seconds"] = 60
        self.assert_violation("retention", "retains data until 60")
        self.final_report["retained_until_epoch_seconds"] = 0
        self.assert_violation("retention", "retains nothing")

    def test_rejects_remaining_retained_data(self) -> None:
        self.assert_violation(
            "retention", "still retains", FinalRetention([JOB_ID], [])
        )
        self.assert_violation(
            "retention", "remain on workers", FinalRetention([], ["a.partition"])
        )

    def test_rejects_remaining_copy_from_after_the_end(self) -> None:
        path = f"cluster/state/checkpoints/{JOB_ID}/0/copy-0-0d"
        self.final_state.temporary_objects.append(path)
        self.assert_violation(
            "cleanup", "remains", create_request("PUT_OBJECT", path, 18)
        )

    def test_rejects_remaining_file_list(self) -> None:
        self.final_state.temporary_objects.append(FILE_LIST)
        self.events.append(create_request("PUT_OBJECT", FILE_LIST, 15))
        self.decisions[3].records[0]["file_list_ids"] = {"files": ["0e"]}
        self.assert_violation("cleanup", "remains")

    def test_rejects_marker_without_all_files(self) -> None:
        read = replace(self.export_read, files={"_manifest.json": ""})
        self.assert_violation("exports", "lacks file=final/", read)

    def test_rejects_marker_that_is_written_before_a_file(self) -> None:
        self.assert_violation(
            "exports",
            "marker was written before",
            create_request("PUT_OBJECT", f"{EXPORT}_SUCCESS", 19.2),
            create_request("COPY_OBJECT", f"{EXPORT}final/part-00000.txt", 19.4),
        )

    def test_accepts_only_a_late_staged_marker_in_a_completed_export(self) -> None:
        name = ".spotline-export-1"
        staging = create_request("PUT_OBJECT", EXPORT + name, 19.1)
        self.events += [
            staging,
            create_request("COPY_OBJECT", f"{EXPORT}_SUCCESS", 19.5),
            ExportRead("job", 19.2, 19.3, False, {name: ""}),
        ]
        self.assertEqual({}, find_violations(History(self.events)))
        self.export_read.files[name] = ""
        self.assert_violation("exports", "has the staged marker")
        staging.start, staging.end = 20.5, 20.6
        self.assertEqual({}, find_violations(History(self.events)))

    def test_rejects_wrong_exported_file(self) -> None:
        read = ExportRead("job", 19, 19.1, False, {"final/part-00000.txt": "other"})
        self.assert_violation("exports", "differs from the output", read)

    def test_rejects_completed_export_without_marker(self) -> None:
        self.export_read.has_marker = False
        self.assert_violation("exports", "no marker later")

    def test_rejects_unfinished_export(self) -> None:
        self.export.reply = {}
        self.assert_violation("exports", "did not complete")

    def test_rejects_lost_or_repeated_count(self) -> None:
        for value in (8999, 9001):
            self.final_report["counters"]["row_count_0"] = str(value)
            self.assert_violation("counters", f"row_count_0={value}")

    def test_rejects_repeated_reject_in_running_job(self) -> None:
        self.saved_report.reports[0]["rejected_record_count"] = len(REJECTED_IDS) + 1
        self.assert_violation("counters", "in state=running")
