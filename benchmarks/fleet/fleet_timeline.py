"""Each worker machine's attempts and counter samples during one run, in the job's seconds."""

import gzip
import itertools
import json
import math
import statistics
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path

STEPS_PER_SECOND = 20

# What a machine's attempts do in one step. Of simultaneous states, the last one counts.
STATES = ["absent", "no task", "after slot", "queued", "fetch", "compute"]
IDLE_USE_BY_STATE = {
    "absent": "absent",
    "no task": "no task",
    "after slot": "store",
    "queued": "input",
    "fetch": "input",
    "compute": "store",
}
USE_BY_THREAD_PREFIX = {
    "worker-slot": "tasks",
    "worker-loop": "sending",
    "worker-server": "sending",
    "worker-control": "sending",
    "worker-io": "sending",
    "C1 Compiler": "JVM",
    "C2 Compiler": "JVM",
    "VM Thread": "JVM",
    "GC Thread": "JVM",
    "Training replay": "JVM",
    "java": "JVM",
    "ksoftirqd": "sending",
}
USES = ["tasks", "sending", "JVM", "other CPU", "disk", "steal"]
USES += ["input", "store", "no task", "absent"]
ATTEMPT_ARGUMENTS = ["stage_index", "partition_index", "kind", "outcome"]
ATTEMPT_ARGUMENTS += ["lost_input_seconds"]
BUSY_FIELDS = ["user", "nice", "system", "irq", "softirq"]


@dataclass
class Attempt:
    stage_index: int
    partition_index: int
    kind: str
    outcome: str
    lost_input_seconds: float
    start_seconds: float
    end_seconds: float
    # The start and the end, by the name of a phase in the exported trace.
    phases: dict[str, tuple[float, float]] = field(default_factory=dict)

    def get_phase_seconds(self, name: str) -> float:
        start_seconds, end_seconds = self.phases.get(name, (0, 0))
        return end_seconds - start_seconds


@dataclass
class Machine:
    # The end of each sample, and the CPU time of its fixed computation.
    probes: list[tuple[float, float]]
    attempts: list[Attempt]
    # The start, the end and the CPU seconds by use of each sample.
    intervals: list[tuple[float, float, dict[str, float]]]

    def get_probe_seconds(self, time_seconds: float) -> float:
        """Returns the median of the nearest probes, since the speed follows the host's load."""
        probes = sorted(self.probes, key=lambda probe: abs(probe[0] - time_seconds))
        return statistics.median(seconds for _, seconds in probes[:5])

    def sum_uses(self, start_seconds: float, end_seconds: float) -> dict[str, float]:
        """A sample that overlaps the period in part counts in proportion."""
        totals: dict[str, float] = defaultdict(float)
        for start, end, seconds_by_use in self.intervals:
            overlap = min(end, end_seconds) - max(start, start_seconds)
            if overlap > 0:
                for use, seconds in seconds_by_use.items():
                    totals[use] += seconds * overlap / (end - start)
        return totals


def read_attempts(trace_path: Path) -> dict[str, list[list[Attempt]]]:
    """Returns, by host, the attempts of each worker that has run there."""
    attempts_by_process: dict[int, list[Attempt]] = defaultdict(list)
    workers_by_host: dict[str, list[list[Attempt]]] = defaultdict(list)
    for event in json.loads(gzip.decompress(trace_path.read_bytes()))["traceEvents"]:
        attempts = attempts_by_process[event["pid"]]
        if event["ph"] == "M":
            workers_by_host[event["args"]["name"].partition(":")[0]].append(attempts)
            continue
        period = (event["ts"] / 1e6, (event["ts"] + event["dur"]) / 1e6)
        if event["cat"] == "attempt":
            fields = {name: event["args"][name] for name in ATTEMPT_ARGUMENTS}
            attempts.append(
                Attempt(**fields, start_seconds=period[0], end_seconds=period[1])
            )
        elif event["cat"] == "phase":
            attempts[-1].phases[event["name"]] = period
    return workers_by_host


def to_step(seconds: float) -> int:
    return max(0, round(seconds * STEPS_PER_SECOND))


def compute_states(workers: list[list[Attempt]], wall_seconds: float) -> bytearray:
    """A machine is absent from one worker's last attempt to its successor's first lease."""
    states = bytearray([STATES.index("no task")]) * to_step(wall_seconds)

    def set_state(name: str, start_seconds: float, end_seconds: float) -> None:
        start, end = to_step(start_seconds), min(to_step(end_seconds), len(states))
        states[start:end] = [STATES.index(name)] * (end - start)

    lifetimes = sorted(
        (min(a.start_seconds for a in worker), max(a.end_seconds for a in worker))
        for worker in workers
    )
    for (_, loss_seconds), (join_seconds, _) in itertools.pairwise(lifetimes):
        set_state("absent", loss_seconds, join_seconds)
    for name in STATES:
        for worker in workers:
            for attempt in worker:
                if name in attempt.phases:
                    set_state(name, *attempt.phases[name])
    return states


def divide_sample(
    sample: dict[str, float], states: bytearray, use_by_prefix: dict[str, str]
) -> dict[str, float]:
    """Idle time goes to the states without computing, or else to a task that waits for the store."""
    uses: dict[str, float] = defaultdict(float)
    for name, seconds in sample.items():
        for prefix, use in use_by_prefix.items():
            if name.startswith(f"thread:{prefix}"):
                uses[use] += seconds
                break
    busy_seconds = sum(sample.get(f"{name}_seconds", 0) for name in BUSY_FIELDS)
    # The two counters have separate clocks, so one sample's difference can be negative.
    uses["other CPU"] = busy_seconds - sum(uses.values())
    uses["disk"] += sample.get("iowait_seconds", 0)
    uses["steal"] = sample.get("steal_seconds", 0)
    idle_states = states.replace(bytes([STATES.index("compute")]), b"") or states
    for state, step_count in Counter(idle_states).items():
        share = step_count / len(idle_states)
        uses[IDLE_USE_BY_STATE[STATES[state]]] += sample.get("idle_seconds", 0) * share
    return uses


def read_machines(result_path: Path, network_threads: list[str]) -> list[Machine]:
    """Returns the worker machines that have reported their counters."""
    result = json.loads(result_path.read_text())
    run = result["run"]
    workers_by_host = read_attempts(result_path.with_suffix(".trace.json.gz"))
    samples_path = result_path.with_suffix(".samples.json.gz")
    all_samples = json.loads(gzip.decompress(samples_path.read_bytes()))
    use_by_prefix = USE_BY_THREAD_PREFIX | dict.fromkeys(network_threads, "sending")
    machines = []
    rows = list(zip(run["machines"], all_samples))[run["first_worker_index"] :]
    for counters, samples in rows:
        if not counters:
            continue
        workers = workers_by_host[counters["host"]]
        states = compute_states(workers, math.ceil(result["wall_seconds"]))
        times = [item["time"] - result["submitted_epoch_seconds"] for item in samples]
        intervals = [
            (
                start,
                end,
                divide_sample(
                    sample, states[to_step(start) : to_step(end)], use_by_prefix
                ),
            )
            for start, end, sample in zip(times, times[1:], samples[1:])
        ]
        attempts = [attempt for worker in workers for attempt in worker]
        probes = list(zip(times[1:], (item["probe_seconds"] for item in samples[1:])))
        machines.append(Machine(probes, attempts, intervals))
    return machines
