"""Samples one machine's CPU time, by kind and by thread, and its traffic during a run."""

import contextlib
import hashlib
import os
import re
import threading
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

CPU_FIELDS = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
# A sample takes 15 to 20 ms of CPU time on a busy VM.
SAMPLE_INTERVAL_SECONDS = 3
SPEED_PROBE_ROUND_COUNT = 2000


def read_machine_counters() -> dict[str, float]:
    """Returns this machine's CPU seconds by kind, and its traffic by interface."""
    ticks = Path("/proc/stat").read_text().split()[1:]
    counters = {
        f"{name}_seconds": int(count) / TICKS_PER_SECOND
        for name, count in zip(CPU_FIELDS, ticks)
    }
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        interface, byte_count, packet_count = line.replace(":", " ").split()[:3]
        counters[f"{interface}_received_bytes"] = int(byte_count)
        counters[f"{interface}_received_packets"] = int(packet_count)
    return counters


def read_thread_stats() -> dict[str, bytes]:
    """Returns the stat line of each live thread by its id."""
    stats = {}
    # A process or a thread can end at any time.
    for process_id in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            for thread_id in os.listdir(f"/proc/{process_id}/task"):
                path = f"/proc/{process_id}/task/{thread_id}/stat"
                with contextlib.suppress(OSError), open(path, "rb", 0) as file:
                    stats[thread_id] = file.read(1024)
    return stats


def measure_probe_seconds() -> float:
    """Returns the CPU time of a fixed computation, which compares the machines' processors."""
    start_seconds = time.thread_time()
    digest = b""
    for _ in range(SPEED_PROBE_ROUND_COUNT):
        digest = hashlib.blake2b(digest).digest()
    return time.thread_time() - start_seconds


class CounterSampler:
    """Each sample has its end as `time`, `probe_seconds`, and the increase of each changed counter."""

    def __init__(self) -> None:
        self._counters = read_machine_counters()
        self._thread_stats: dict[str, bytes] = {}
        self._thread_ticks: dict[str, int] = {}
        self._read_thread_increases()
        self._samples: list[dict[str, float]] = [{"time": time.time()}]
        self._has_ended = threading.Event()
        self._thread = threading.Thread(target=self._take_samples, daemon=True)
        self._thread.start()

    def _read_thread_increases(self) -> dict[str, float]:
        """Returns the CPU seconds since the last call, by thread name without its number."""
        increases: dict[str, float] = defaultdict(float)
        stats = read_thread_stats()
        for thread_id, stat in stats.items() - self._thread_stats.items():
            text = stat.decode(errors="replace")
            name, _, fields = text.partition("(")[2].rpartition(")")
            ticks = sum(map(int, fields.split()[11:13]))
            # A reused id starts again at 0.
            increase = max(0, ticks - self._thread_ticks.get(thread_id, 0))
            key = "thread:" + re.sub(r"[-#/:\d]+$", "", name)
            increases[key] += increase / TICKS_PER_SECOND
            self._thread_ticks[thread_id] = ticks
        self._thread_stats = stats
        return increases

    def _take_sample(self) -> None:
        counters = read_machine_counters()
        increases = self._read_thread_increases() | {
            name: value - self._counters.get(name, 0)
            for name, value in counters.items()
        }
        self._counters = counters
        sample = {name: round(value, 2) for name, value in increases.items() if value}
        sample["time"] = round(time.time(), 3)
        sample["probe_seconds"] = round(measure_probe_seconds(), 6)
        self._samples.append(sample)

    def _take_samples(self) -> None:
        while not self._has_ended.wait(SAMPLE_INTERVAL_SECONDS):
            self._take_sample()
        self._take_sample()

    def finish_sampling(self) -> dict[str, Any]:
        """Returns the total increase of each counter, and `samples`."""
        self._has_ended.set()
        self._thread.join()
        totals: dict[str, float] = defaultdict(float)
        for sample in self._samples:
            for name in sample.keys() - {"time", "probe_seconds"}:
                totals[name] += sample[name]
        return {
            name: round(total, 2) for name, total in totals.items() if total >= 0.1
        } | {"samples": self._samples}
