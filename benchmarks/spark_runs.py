"""Runs jobs on Spark, on local directories or against `spotline store`."""

import json
import os
import queue
import secrets
import shutil
import subprocess
import threading
import time
from collections import deque
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import IO, Any

from harness import (
    INPUT_CAP_FACTOR,
    SPOTLINE,
    STORE_LATENCY_SECONDS,
    Benchmark,
    Conditions,
    Fleet,
    Run,
)
from spark_build import build_spark_jobs
from spark_cluster import Event, SparkProcesses, read_events
from spark_settings import (
    STARTUP_TIMEOUT_SECONDS,
    get_s3_properties,
    get_spot_properties,
)

POOL_COUNT = 8
DIGEST_TIMEOUT_SECONDS = 600


class SparkCluster:
    """A driver whose executors have all registered."""

    def __init__(
        self,
        processes: SparkProcesses,
        properties: dict[str, Any],
        timeout_seconds: float,
    ) -> None:
        self.processes = processes
        self.timeout_seconds = timeout_seconds
        self.lines: queue.Queue[str] = queue.Queue()
        self.driver = processes.start_driver(properties)
        threading.Thread(
            target=self.forward_lines, args=(self.driver.stdout,), daemon=True
        ).start()
        self.wait_for_line("STARTED", 2 * STARTUP_TIMEOUT_SECONDS)

    def forward_lines(self, stream: IO[str]) -> None:
        with (self.processes.log_directory / "stages.log").open(
            "w", buffering=1
        ) as log:
            for line in stream:
                log.write(line)
                self.lines.put(line.strip())
        self.lines.put("EXITED")

    def wait_for_line(self, prefix: str, timeout_seconds: float) -> str:
        """Return the rest of the driver's next line that starts with prefix."""
        while not (line := self.lines.get(timeout=timeout_seconds)).startswith(prefix):
            if line == "EXITED":
                raise RuntimeError(
                    f"the driver exited; see {self.processes.log_directory}"
                )
        return line.removeprefix(prefix)

    def run_job(
        self, workload: str, input_directory: Path, row_count: int | None = None
    ) -> Run:
        """Run on local directories. The cluster is unusable after an incomplete run."""
        output_directory = self.processes.data_directory / "output"
        run = self.supervise_job(
            [
                workload,
                str(input_directory),
                str(output_directory),
                str(row_count or ""),
            ],
            [],
        )
        shutil.rmtree(output_directory, ignore_errors=True)
        return run

    def supervise_job(self, fields: list[str], events: Sequence[Event]) -> Run:
        """Submit the job with BenchmarkDriver's fields, and replay events until it ends."""
        pending_events = deque(events)
        prices = [1.0] * POOL_COUNT
        wall_seconds = billed_seconds = priced_seconds = 0.0
        revocation_count = 0
        start_time = time.monotonic()
        print(*fields, sep="\t", file=self.driver.stdin, flush=True)
        state = None
        while state is None:
            while pending_events and pending_events[0].time_seconds <= wall_seconds:
                event = pending_events.popleft()
                revocation_count += event.action == "revoke"
                if event.action == "price":
                    prices[event.target] = event.price
                else:
                    self.processes.apply_event(event)
            wake_seconds = self.timeout_seconds
            if pending_events:
                wake_seconds = min(wake_seconds, pending_events[0].time_seconds)
            try:
                line = self.lines.get(
                    timeout=max(0.0, start_time + wake_seconds - time.monotonic())
                )
            except queue.Empty:
                line = ""
            interval = time.monotonic() - start_time - wall_seconds
            wall_seconds += interval
            slots = self.processes.workers
            billed_seconds += interval * len(slots)
            priced_seconds += interval * sum(
                prices[slot % POOL_COUNT] for slot in slots
            )
            state = {"FINISHED": "completed", "EXITED": "failed"}.get(line)
            if state is None and wall_seconds >= self.timeout_seconds:
                state = "timeout"
        details = {
            "billed_worker_seconds": billed_seconds,
            "price_weighted_worker_seconds": priced_seconds,
            "revocation_count": revocation_count,
            "logs": self.processes.log_directory,
        }
        if state != "completed":
            return Run(state, wall_seconds, details=details)
        result = json.loads(self.wait_for_line("RESULT", DIGEST_TIMEOUT_SECONDS))
        return Run(state, wall_seconds, result["digests"], details | result["metrics"])


@contextmanager
def start_spark(
    benchmark: Benchmark,
    fleet: Fleet,
    properties: dict[str, Any] | None = None,
    restore_count: int = 0,
) -> Iterator[SparkCluster]:
    build_spark_jobs()
    log_directory = benchmark.create_log_directory("spark")
    with benchmark.create_data_directory() as data_directory:
        processes = SparkProcesses(fleet, data_directory, log_directory, restore_count)
        try:
            processes.start_master()
            for slot in range(fleet.worker_count):
                processes.start_worker(slot)
            defaults = get_spot_properties(time_scale=1)
            yield SparkCluster(
                processes,
                defaults | (properties or {}),
                benchmark.options.timeout_seconds,
            )
        finally:
            processes.stop_processes()


@contextmanager
def start_store(
    benchmark: Benchmark, input_directory: Path, conditions: Conditions
) -> Iterator[dict[str, Any]]:
    """Start a store with the buckets and caps of `spotline demo`; yield Spark's properties."""
    access_key_id, secret_key = secrets.token_hex(8), secrets.token_hex(16)
    environment = os.environ | {
        "AWS_ACCESS_KEY_ID": access_key_id,
        "AWS_SECRET_ACCESS_KEY": secret_key,
    }
    command = [
        str(SPOTLINE),
        "store",
        "--bucket=spotline",
        f"--serve=input={input_directory}",
    ]
    if (cap := conditions.store_megabytes_per_second) is not None:
        command += [
            f"--bandwidth=spotline={cap}",
            f"--bandwidth=input={INPUT_CAP_FACTOR * cap}",
        ]
        command += [
            f"--latency={1000 * STORE_LATENCY_SECONDS / conditions.time_scale:.3f}ms"
        ]
    with benchmark.create_data_directory() as data_directory:
        command.append(f"--data-directory={data_directory}")
        with subprocess.Popen(
            command, env=environment, stdout=subprocess.PIPE, text=True
        ) as store:
            try:
                line = store.stdout.readline() if store.stdout else ""
                if not line.startswith("listening at "):
                    raise RuntimeError(f"the store did not start: {command}")
                yield get_s3_properties(line.split()[-1], access_key_id, secret_key)
            finally:
                store.kill()


def run_spark_nightly(
    benchmark: Benchmark,
    fleet: Fleet,
    input_directory: Path,
    conditions: Conditions,
    mode: str,
    timeout_seconds: float,
) -> Run:
    """Run on a new cluster with all data in a store. mode is lineage or checkpoints."""
    events = read_events(conditions, fleet.worker_count)
    restore_count = sum(event.action == "restore" for event in events)
    checkpoint_uri = "s3a://spotline/checkpoints" if mode == "checkpoints" else ""
    with start_store(benchmark, input_directory, conditions) as properties:
        if conditions.trace is not None:
            properties |= get_spot_properties(conditions.time_scale)
        with start_spark(benchmark, fleet, properties, restore_count) as cluster:
            cluster.timeout_seconds = timeout_seconds
            return cluster.supervise_job(
                ["nightly", "s3a://input", "s3a://spotline/output", checkpoint_uri],
                events,
            )
