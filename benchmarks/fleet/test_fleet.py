"""The settings and the ratios of the fleet script. Needs no cluster."""

import dataclasses
import tempfile
import unittest
from pathlib import Path
from typing import Any

from fleet_settings import Run, parse_run
from fleet_summary import Result, summarize_run


class FleetTest(unittest.TestCase):
    def setUp(self) -> None:
        self.installation = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (self.installation / "bin").mkdir()
        (self.installation / "bin/spotline").touch()

    def parse_run(self, text: str) -> Run:
        return parse_run(text, self.installation)

    def create_result(self, text: str, stage_seconds: int, **fields: Any) -> Result:
        """Each stage of the run keeps its 800 workers busy for `stage_seconds` - 2."""
        run = self.parse_run(text)
        wall_seconds = run.stage_count * stage_seconds
        stage = {
            "compute_seconds": 800 * (stage_seconds - 2),
            "start_seconds": 0,
            "end_seconds": stage_seconds,
            "stage_index": 0,
        }
        return {
            "state": "completed",
            "policy": run.policy,
            "revocation_count": 0,
            "wall_seconds": wall_seconds,
            "billed_worker_seconds": 800 * wall_seconds,
            "price_weighted_worker_seconds": 200 * wall_seconds,
            "stages": [stage] * run.stage_count,
            "run": {
                "settings": dataclasses.asdict(run),
                "time_scale": run.time_scale,
                "worker_count": 800,
                "slot_count": 800,
                "first_worker_index": 2,
                "missing_slots": [],
            }
            | fields,
        }

    def test_later_settings_replace_defaults(self) -> None:
        run = self.parse_run("stages=10,chaos_option=--a=1,name=x,stages=7")
        self.assertEqual((run.stage_count, run.chaos_options), (7, ["--a=1"]))

    def test_weighted_job_has_the_reference_weight_and_store_cap(self) -> None:
        run = self.parse_run("name=a,job=weighted-nightly,pairs=25000000")
        self.assertEqual((run.round_count, run.wait_micros), (20_000, 0))
        self.assertAlmostEqual(run.compute_store_cap(100, run.time_scale), 31.2)

    def test_names_the_invalid_setting(self) -> None:
        for text, message in [
            ("name=a,stage=3", "stage"),
            ("name=A", "name='A'"),
            ("name=a,job=nightly", "pairs"),
            ("name=a,trace=crsh", "trace=crsh"),
        ]:
            with self.assertRaisesRegex(ValueError, message):
                self.parse_run(text)

    def test_extends_a_short_baseline_by_its_median_stage(self) -> None:
        baseline = self.create_result("name=a,policy=lineage,stages=10", 12)
        night = self.create_result("name=b,trace=crash", 15)
        summary = summarize_run(night, [baseline, night])
        self.assertAlmostEqual(summary["ideal_seconds"], 450)
        self.assertAlmostEqual(summary["overhead"], 1.25)
        self.assertAlmostEqual(summary["bill"], 1.25 * 203 / 800)

    def test_takes_no_ideal_time_from_faults_or_another_job(self) -> None:
        night = self.create_result("name=a,policy=lineage,trace=crash", 15)
        other_job = self.create_result("name=b,policy=lineage,job=reduce-chain", 12)
        summary = summarize_run(night, [night, other_job])
        self.assertFalse({"ideal_seconds", "overhead", "bill"} & summary.keys())

    def test_fails_for_wrong_or_differing_output(self) -> None:
        first = self.create_result("name=a", 12, output_digest="1")
        second = self.create_result("name=b", 12, output_digest="2")
        wrong = self.create_result("name=c", 12, is_output_correct=False)
        self.assertTrue(summarize_run(first, [first])["is_successful"])
        self.assertFalse(summarize_run(first, [first, second])["is_successful"])
        self.assertFalse(summarize_run(wrong, [wrong])["is_successful"])
