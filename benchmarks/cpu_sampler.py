"""Divides the time of a fleet's cores among the processes of a local cluster, from /proc."""

import bisect
import os
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

SAMPLE_INTERVAL_SECONDS = 0.5
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
# The start and the tail of a job end at its first and last sample with fewer idle cores.
MAX_BUSY_IDLE_FRACTION = 0.25
ROLES = {"worker": "workers", "coordinator": "coordinators", "server": "store"}


def read_stat_seconds(directory: Path) -> tuple[float, float]:
    """Return the CPU time of a process or thread, and that of its reaped children."""
    fields = (directory / "stat").read_text().rpartition(")")[2].split()
    user, system, child_user, child_system = map(int, fields[11:15])
    return (
        (user + system) / TICKS_PER_SECOND,
        (child_user + child_system) / TICKS_PER_SECOND,
    )


class CpuSampler:
    """A killed process keeps the times of its last sample."""

    def __init__(self, scratch_directory: Path) -> None:
        self.scratch_directory = scratch_directory
        self.cores = {f"cpu{index}" for index in os.sched_getaffinity(0)}
        self.seconds_by_counter: dict[tuple[str, str], float] = {}
        self.samples: list[tuple[float, dict[str, float]]] = []

    def find_role(self, process: Path) -> str | None:
        words = (process / "cmdline").read_text(errors="replace").split("\0")
        if not words[0].endswith(("java", "minio")) or not any(
            str(self.scratch_directory) in word for word in words
        ):
            return None
        return next((ROLES[word] for word in words if word in ROLES), None)

    def read_process(self, process: Path) -> None:
        role = self.find_role(process)
        if role is None:
            return
        own_seconds, child_seconds = read_stat_seconds(process)
        self.seconds_by_counter[role, process.name] = own_seconds
        if role == "workers":
            self.seconds_by_counter["tools", process.name] = child_seconds
            for thread in (process / "task").iterdir():
                if "CompilerThre" in (thread / "comm").read_text():
                    seconds = read_stat_seconds(thread)[0]
                    self.seconds_by_counter["worker_compilers", thread.name] = seconds

    def add_sample(self) -> None:
        for process in Path("/proc").glob("[0-9]*"):
            try:
                self.read_process(process)
            except (FileNotFoundError, ProcessLookupError):
                continue
        for line in Path("/proc/stat").read_text().splitlines():
            core, *ticks = line.split()
            if core in self.cores:
                idle_ticks, steal_ticks = int(ticks[3]) + int(ticks[4]), int(ticks[7])
                self.seconds_by_counter["idle", core] = idle_ticks / TICKS_PER_SECOND
                self.seconds_by_counter["steal", core] = steal_ticks / TICKS_PER_SECOND
        totals: dict[str, float] = defaultdict(float)
        for (name, _), seconds in self.seconds_by_counter.items():
            totals[name] += seconds
        self.samples.append((time.time(), totals))

    def divide_time(self, start_time: float, end_time: float) -> dict[str, float]:
        """Return core-seconds that add up to the cores times the interval."""
        times = [sample_time for sample_time, _ in self.samples]
        samples = self.samples[
            bisect.bisect(times, start_time) - 1 : bisect.bisect(times, end_time) + 1
        ]
        (first_time, first_totals), (last_time, last_totals) = samples[0], samples[-1]
        seconds = {name: last_totals[name] - first_totals[name] for name in last_totals}
        seconds["workers"] -= seconds["worker_compilers"]
        seconds["other"] = (last_time - first_time) * len(self.cores) - sum(
            seconds.values()
        )
        busy_indexes = [
            index
            for index in range(1, len(samples))
            if samples[index][1]["idle"] - samples[index - 1][1]["idle"]
            < MAX_BUSY_IDLE_FRACTION
            * len(self.cores)
            * (samples[index][0] - samples[index - 1][0])
        ] or [1]
        busy_start = samples[busy_indexes[0] - 1][1]["idle"]
        busy_end = samples[busy_indexes[-1]][1]["idle"]
        del seconds["idle"]
        # The cores are idle between the samples and the ends of the interval.
        return seconds | {
            "idle_at_start": busy_start
            - first_totals["idle"]
            - (start_time - first_time) * len(self.cores),
            "idle_between": busy_end - busy_start,
            "idle_in_tail": last_totals["idle"]
            - busy_end
            - (last_time - end_time) * len(self.cores),
        }


@contextmanager
def sample_cpu(scratch_directory: Path, spare_cores: list[int]) -> Iterator[CpuSampler]:
    """Sample the cores that this thread may use, from spare_cores if there are any."""
    sampler = CpuSampler(scratch_directory)
    is_stopped = threading.Event()

    def add_samples() -> None:
        if spare_cores:
            os.sched_setaffinity(0, spare_cores)
        while not is_stopped.wait(SAMPLE_INTERVAL_SECONDS):
            sampler.add_sample()

    sampler.add_sample()
    thread = threading.Thread(target=add_samples)
    thread.start()
    try:
        yield sampler
    finally:
        is_stopped.set()
        thread.join()
        sampler.add_sample()
