"""The store shard, the coordinators or the worker of one machine."""

import contextlib
import itertools
import socket
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from fleet_counters import CounterSampler
from fleet_events import EventClient
from fleet_settings import HASHING_JOBS, TRACE_PROFILES, Fleet, Run

INPUT_BUCKET = "input"
STOP_TIMEOUT_SECONDS = 15


@contextlib.contextmanager
def run_process(command: list[str], log_path: Path) -> Iterator[subprocess.Popen[str]]:
    """Runs `command` until the end of the block."""
    with log_path.open("a") as log:
        process = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=log, stderr=log, text=True
        )
    try:
        yield process
    finally:
        process.terminate()
        try:
            process.wait(STOP_TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            process.kill()
            process.wait()


def start_measurement(
    events: EventClient, run: Run, drivers: list[subprocess.Popen[str]]
) -> CounterSampler:
    """Passes the run's start time to the chaos `drivers`, and starts to sample the counters."""
    start_time = events.wait_for_value(f"{run.name}/start")
    for driver in drivers:
        assert driver.stdin is not None
        # The run goes on without a driver that has failed.
        with contextlib.suppress(BrokenPipeError):
            driver.stdin.write(f"{start_time}\n")
            driver.stdin.close()
    return CounterSampler()


def finish_measurement(
    fleet: Fleet,
    events: EventClient,
    run: Run,
    drivers: list[subprocess.Popen[str]],
    sampler: CounterSampler,
) -> None:
    """Publishes the increase of the counters at the run's end."""
    events.wait_for_value(f"{run.name}/end")
    counters = sampler.finish_sampling()
    counters["host"] = fleet.get_host(fleet.machine_index)
    counters["has_failed"] = any(driver.poll() is not None for driver in drivers)
    # A slow request must not delay the start of the next run.
    key = f"{run.name}/machine/{fleet.machine_index}"
    threading.Thread(target=events.publish_value, args=(key, counters)).start()


def get_time_scale(events: EventClient, run: Run) -> float:
    if run.time_scale_from:
        return float(events.wait_for_value(f"{run.name}/time-scale"))
    return run.time_scale


def create_store_command(fleet: Fleet, run: Run, time_scale: float) -> list[str]:
    """Runs with equal caps get equal commands, so the store keeps running between them."""
    shard_index = fleet.machine_index
    buckets = [other.get_bucket() for other in fleet.runs]
    command = [
        str(fleet.installation / "bin/spotline"),
        "store",
        f"--data-directory={fleet.work_directory / f'store-{shard_index}'}",
        f"--host={fleet.get_host(shard_index)}",
        f"--port={fleet.get_store_port(shard_index)}",
        f"--request-log={fleet.work_directory / f'store-{shard_index}-requests.jsonl'}",
        *(f"--bucket={bucket}" for bucket in [INPUT_BUCKET, *buckets]),
    ]
    if time_scale:
        cap = run.compute_store_cap(fleet.slot_count, time_scale)
        command += [f"--bandwidth={bucket}={cap}" for bucket in buckets]
        command += [f"--latency={0.1 / time_scale:.6f}"]
        if shard_index > 0:
            owner = f"http://{fleet.get_host(0)}:{fleet.get_store_port(0)}"
            command += [f"--cap-owner={owner}"]
        if run.job not in HASHING_JOBS:
            command += [f"--bandwidth={INPUT_BUCKET}={10 * cap}"]
    return command


def wait_for_store(fleet: Fleet, store: subprocess.Popen[str], log_path: Path) -> None:
    shard_index = fleet.machine_index
    address = (fleet.get_host(shard_index), fleet.get_store_port(shard_index))
    while store.poll() is None:
        with contextlib.suppress(OSError), socket.create_connection(address, 1):
            return
        time.sleep(0.1)
    raise RuntimeError(f"the store has exited; see {log_path}")


def run_store(fleet: Fleet, events: EventClient) -> None:
    """Restarts this machine's shard only for other caps, once all outputs are downloaded."""
    log_path = fleet.work_directory / f"store-{fleet.machine_index}.log"
    with contextlib.ExitStack() as store_scope:
        current_command: list[str] = []
        for run_index, run in enumerate(fleet.runs):
            command = create_store_command(fleet, run, get_time_scale(events, run))
            if command != current_command:
                for earlier in fleet.runs[:run_index]:
                    events.wait_for_value(f"{earlier.name}/downloaded")
                store_scope.close()
                store = store_scope.enter_context(run_process(command, log_path))
                wait_for_store(fleet, store, log_path)
                current_command = command
            events.publish_value(f"{run.name}/store/{fleet.machine_index}", True)
            sampler = start_measurement(events, run, [])
            finish_measurement(fleet, events, run, [], sampler)
        for run in fleet.runs:
            events.wait_for_value(f"{run.name}/downloaded")


def prepare_trace(fleet: Fleet, run: Run) -> Path:
    """All builds replay the traces of the default installation."""
    if run.trace not in ["none", *TRACE_PROFILES]:
        return Path(run.trace)
    name = f"{run.trace}-{run.seed}-{run.jitter_seconds}-{fleet.machine_index}.csv"
    path = fleet.work_directory / name
    if path.exists():
        return path
    if run.trace == "none":
        path.write_text("time_s,event,target,value\n")
    else:
        command = [str(fleet.installation / "bin/spotline"), "trace", run.trace]
        command += [f"--seed={run.seed}", f"--burst-jitter-s={run.jitter_seconds}"]
        path.write_bytes(subprocess.check_output(command))
    return path


def list_role_options(fleet: Fleet, run: Run) -> dict[str, list[str]]:
    """Returns the options of each chaos driver of this machine, by process name."""
    slot_index = fleet.machine_index - fleet.first_worker_index
    if slot_index >= 0:
        return {
            f"worker-{slot_index}": [
                f"--slots={slot_index}",
                f"--cores={fleet.core_count}",
                f"--worker-option=--host={fleet.get_host(fleet.machine_index)}",
                f"--worker-option=--port={fleet.base_port + 1000 + slot_index}",
            ]
        }
    return {
        f"coordinator-{index}": [
            "--slots=none",
            f"--coordinator-address={address}",
            f"--store=s3://{run.get_bucket()}/cluster",
        ]
        for index, address in enumerate(fleet.list_coordinators(run))
        if fleet.get_coordinator_machine(index) == fleet.machine_index
    }


class DriverGroup(contextlib.ExitStack):
    """The chaos drivers of this machine for one run, and through them its processes."""

    def __init__(self, fleet: Fleet, run: Run) -> None:
        super().__init__()
        self.fleet = fleet
        self.run = run
        self.drivers: list[subprocess.Popen[str]] = []

    def start_drivers(self, events: EventClient) -> None:
        """Does nothing if they have been started."""
        if self.drivers:
            return
        fleet, run = self.fleet, self.run
        trace_path = prepare_trace(fleet, run)
        time_scale = get_time_scale(events, run)
        for process_name, role_options in list_role_options(fleet, run).items():
            directory = fleet.create_directory(run, process_name)
            command = [
                run.get_launcher(),
                "chaos",
                *fleet.list_connection_options(run),
                *role_options,
                f"--trace={trace_path}",
                f"--time-scale={time_scale or 1}",
                "--start-time=-",
                f"--work-directory={directory}",
                f"--keep-logs={directory}",
                *run.chaos_options,
            ]
            process = run_process(command, directory / "chaos.log")
            self.drivers.append(self.enter_context(process))


def run_members(fleet: Fleet, events: EventClient) -> None:
    """Starts this machine's worker or coordinators anew for each run."""
    is_coordinator = fleet.machine_index < fleet.first_worker_index
    with contextlib.ExitStack() as machine_scope:
        groups = [
            machine_scope.enter_context(DriverGroup(fleet, run)) for run in fleet.runs
        ]
        for group, next_group in itertools.zip_longest(groups, groups[1:]):
            run = group.run
            group.start_drivers(events)
            sampler = start_measurement(events, run, group.drivers)
            # Coordinators start more slowly than workers, so the next group is ready in advance.
            if is_coordinator and next_group and not next_group.run.time_scale_from:
                events.wait_for_value(f"{run.name}/warm")
                next_group.start_drivers(events)
            finish_measurement(fleet, events, run, group.drivers, sampler)
            if is_coordinator:
                events.wait_for_value(f"{run.name}/collected")
            group.close()
