#!/usr/bin/env python3
"""Prints a Markdown table of where one run's time went, with a row for each long, wide stage.

Half, 90% and Last are the seconds after the stage's start at which that share of its machines had
ended their last attempt of it. The percentages divide all worker machines' time until the 90%, as
their kernels counted it. The last column says what delayed the machines after the 90%.
"""

import argparse
import json
import statistics
from collections import Counter, defaultdict
from pathlib import Path

from fleet_timeline import USES, Attempt, Machine, read_machines

MIN_STAGE_SHARE = 0.02
SLOW_MACHINE_RATIO = 1.25
MIN_TASK_CPU_SHARE = 0.6
DELAY_BY_PHASE = {"fetch": "input", "queued": "queued", "after slot": "merge or upload"}


def classify_delay(
    machine: Machine,
    attempt: Attempt,
    median_probe_seconds: float,
    lost_tasks: set[tuple[int, int]],
) -> str:
    """Returns why `attempt`, the last of its stage on `machine`, ended late."""
    task = (attempt.stage_index, attempt.partition_index)
    if task in lost_tasks or attempt.lost_input_seconds > 0:
        return "fault"
    phase = max(attempt.phases, key=attempt.get_phase_seconds, default="compute")
    if phase != "compute":
        return DELAY_BY_PHASE[phase]
    probe_seconds = machine.get_probe_seconds(attempt.end_seconds)
    if probe_seconds > SLOW_MACHINE_RATIO * median_probe_seconds:
        return "slower machine"
    task_seconds = machine.sum_uses(*attempt.phases.get(phase, (0, 0)))["tasks"]
    if task_seconds < MIN_TASK_CPU_SHARE * attempt.get_phase_seconds(phase):
        return "shared core"
    return "more work"


def format_uses(machines: list[Machine], start: float, end: float) -> list[str]:
    totals: Counter[str] = Counter()
    for machine in machines:
        totals.update(machine.sum_uses(start, end))
    return [f"{100 * totals[use] / (totals.total() or 1):.0f}" for use in USES]


def format_stage(
    machines: list[Machine],
    start_seconds: float,
    last_attempts: list[tuple[Machine, Attempt]],
) -> list[str]:
    last_attempts = sorted(last_attempts, key=lambda pair: pair[1].end_seconds)
    last_index = len(last_attempts) - 1
    half, most, last = (
        last_attempts[int(share * last_index)][1].end_seconds for share in (0.5, 0.9, 1)
    )
    median_probe_seconds = statistics.median(
        item.get_probe_seconds(most) for item in machines
    )
    lost_tasks = {
        (attempt.stage_index, attempt.partition_index)
        for machine in machines
        for attempt in machine.attempts
        if attempt.outcome == "lost"
    }
    causes = [
        classify_delay(machine, attempt, median_probe_seconds, lost_tasks)
        for machine, attempt in last_attempts[int(0.9 * last_index) :]
    ]
    counts = ", ".join(f"{name} {n}" for name, n in Counter(causes).most_common(3))
    return [
        f"{start_seconds:.0f}",
        *(f"{seconds - start_seconds:.1f}" for seconds in (half, most, last)),
        *format_uses(machines, start_seconds, most),
        f"{counts}; the last: {causes[-1]}",
    ]


def format_phases(result_path: Path, network_threads: list[str]) -> str:
    result = json.loads(result_path.read_text())
    machines = read_machines(result_path, network_threads)
    pairs_by_stage: dict[int, list[tuple[Machine, Attempt]]] = defaultdict(list)
    for machine in machines:
        last_by_stage = {
            attempt.stage_index: attempt
            for attempt in sorted(machine.attempts, key=lambda item: item.end_seconds)
            if attempt.outcome == "succeeded" and attempt.kind != "rebuild"
        }
        for stage_index, attempt in last_by_stage.items():
            pairs_by_stage[stage_index].append((machine, attempt))
    rows = [["Stage", "Start", "Half", "90%", "Last", *USES, "The last tenth"]]
    rows.append(["---"] * len(rows[0]))
    wall_seconds = result["wall_seconds"]
    for stage in sorted(result["stages"], key=lambda item: item["start_seconds"]):
        pairs = pairs_by_stage[stage["stage_index"]]
        seconds = stage["end_seconds"] - stage["start_seconds"]
        if (
            2 * len(pairs) >= len(machines)
            and seconds >= MIN_STAGE_SHARE * wall_seconds
        ):
            cells = format_stage(machines, stage["start_seconds"], pairs)
            rows.append([str(stage["stage_index"]), *cells])
    job_uses = format_uses(machines, 0, wall_seconds)
    rows.append(["Job", "0", "", "", f"{wall_seconds:.1f}", *job_uses, ""])
    return "".join(f"| {' | '.join(row)} |\n" for row in rows)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("result", type=Path, help="NAME.json of run_fleet.py")
    parser.add_argument(
        "--network-thread",
        action="append",
        default=[],
        metavar="PREFIX",
        help="a further thread that counts as sending, such as a tunnel's",
    )
    options = parser.parse_args()
    print(format_phases(options.result, options.network_thread), end="")


if __name__ == "__main__":
    main()
