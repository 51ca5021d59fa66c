"""The table of a run's phases, from a run of twenty machines whose times are known."""

import gzip
import json
import tempfile
import unittest
from pathlib import Path
from typing import Any

from fleet_phases import format_phases

MACHINE_COUNT = 20
WALL_SECONDS = 12


def create_slice(category: str, name: str, start: int, end: int) -> dict[str, Any]:
    return {"ph": "X", "cat": category, "name": name} | {
        "ts": start * 10**6,
        "dur": (end - start) * 10**6,
    }


class PhasesTest(unittest.TestCase):
    def format_run(self, fetch_seconds: list[int]) -> list[dict[str, str]]:
        """Each machine is idle during its fetch, and then computes for 4 s. Returns the rows."""
        events, samples = [], []
        for index, fetch_end in enumerate(fetch_seconds):
            end = fetch_end + 4
            arguments = {"stage_index": 0, "partition_index": index, "kind": "first"}
            arguments |= {"outcome": "succeeded", "lost_input_seconds": 0}
            slices = [
                {"ph": "M", "args": {"name": f"host-{index}:1 id"}},
                create_slice("attempt", "", 0, end) | {"args": arguments},
                create_slice("phase", "compute", fetch_end, end),
                create_slice("phase", "fetch", 0, fetch_end),
            ]
            events += [event | {"pid": index} for event in slices]
            busy = {"user_seconds": 1, "thread:worker-slot": 0.75, "thread:tun": 0.25}
            samples.append(
                [
                    {"time": 100 + second, "probe_seconds": 1}
                    | (busy if fetch_end < second <= end else {"idle_seconds": 1})
                    for second in range(WALL_SECONDS + 1)
                ]
            )
        machines = [{"host": f"host-{index}"} for index in range(MACHINE_COUNT)]
        result = {
            "submitted_epoch_seconds": 100,
            "wall_seconds": WALL_SECONDS,
            "stages": [
                {"stage_index": 0, "start_seconds": 0, "end_seconds": WALL_SECONDS}
            ],
            "run": {"first_worker_index": 0, "machines": machines},
        }
        path = Path(self.enterContext(tempfile.TemporaryDirectory())) / "run.json"
        path.write_text(json.dumps(result))
        for name, content in [("trace", {"traceEvents": events}), ("samples", samples)]:
            path.with_suffix(f".{name}.json.gz").write_bytes(
                gzip.compress(json.dumps(content).encode())
            )
        header, _, *rows = (
            line[2:-2].split(" | ")
            for line in format_phases(path, ["tun"]).splitlines()
        )
        return [dict(zip(header, row, strict=True)) for row in rows]

    def test_names_the_fetch_that_delays_the_last_machine(self) -> None:
        stage, job = self.format_run([1] * (MACHINE_COUNT - 1) + [8])
        columns = ["Half", "90%", "Last", "tasks", "sending", "input", "no task"]
        self.assertEqual(
            [stage[name] for name in columns],
            ["5.0", "5.0", "12.0", "57", "19", "24", "0"],
        )
        self.assertEqual(
            stage["The last tenth"], "more work 2, input 1; the last: input"
        )
        self.assertEqual(job["no task"], "55")
