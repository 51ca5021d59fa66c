#!/usr/bin/env python3
"""Runs one job on a fleet. Start it on every machine with the same options, except --role and --index.

The machines synchronize through two objects in the store: the start time, which the client writes
once all workers have joined, and the end time. docs/scale.md describes the procedure.
"""

import argparse
import hashlib
import json
import os
import re
import signal
import subprocess
import sys
import time
import zlib
from collections import defaultdict
from pathlib import Path
from typing import Any

BUCKET = "spotline"
INPUT_BUCKET = "input"
PACKAGE = "io.spotline.examples"
INPUT_BYTES_PER_PAIR = 720
FULL_SIZE_SECONDS = 9000
HASH_CHAIN_ROWS_PER_SLOT = 67_000
HASH_CHAIN_ROUND_COUNT = 50_000
HASH_CHAIN_TIME_SCALE = 13.1
HASH_CHAIN_STORE_MB_PER_SLOT_SECOND = 0.12
START_DELAY_SECONDS = 3
JOIN_TIMEOUT_SECONDS = 120
CPU_FIELDS = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--role", required=True, choices=["store", "coordinator", "worker", "client"])
    add(
        "--index",
        type=int,
        default=0,
        help="the position among the machines of this role",
    )
    add("--host", help="the address of this worker")
    add(
        "--stores",
        required=True,
        help="HOST,...: must stay the same while the input is in use",
    )
    add("--coordinators", required=True, help="HOST,...")
    add("--workers", required=True, type=int, help="the number of worker machines")
    add("--installation", required=True, type=Path, help="has bin/spotline and lib/")
    add("--cores", type=int, default=1, help="the task slots of each worker")
    add("--examples-jar", type=Path, help="default: the installation's")
    add("--credentials", required=True, type=Path)
    add("--work-directory", required=True, type=Path, help="for disks and logs")
    add("--results-directory", required=True, type=Path)
    add(
        "--base-port",
        type=int,
        default=7000,
        help="ports up to 5,000 above it are used",
    )
    add("--name", required=True, help="unique per run")
    add("--job", required=True, choices=["hash-chain", "nightly"])
    add("--stages", type=int, default=45, help="of hash-chain")
    add("--pairs", type=int, help="selects the input of nightly")
    add(
        "--generate",
        action="store_true",
        help="generates the input of nightly instead of reading it",
    )
    add("--policy", default="adaptive")
    add("--trace", type=Path, help="default: no faults")
    add(
        "--time-scale",
        type=float,
        help="S; also sets the store's caps and latency. Default for hash-chain: 13.1; 0 removes the caps",
    )
    add(
        "--time-scale-from",
        metavar="NAME",
        help="sets S to 9,000 s divided by the wall time of that earlier run",
    )
    add("--timeout", type=int, default=1800, help="the job's time limit in seconds")
    add(
        "--chaos-option",
        action="append",
        default=[],
        help="an option of 'spotline chaos'",
    )
    options = parser.parse_args()
    if options.job == "nightly" and options.pairs is None:
        parser.error("--job nightly requires --pairs")
    if options.job == "hash-chain" and options.time_scale is None:
        options.time_scale = HASH_CHAIN_TIME_SCALE
    if options.examples_jar is None:
        options.examples_jar = options.installation / "lib/spotline-examples.jar"
    return options


def read_counters() -> dict[str, float]:
    """Returns this machine's CPU seconds by kind, and its traffic by interface."""
    ticks = Path("/proc/stat").read_text().split()[1:]
    counters = {
        f"{name}_seconds": int(count) / os.sysconf("SC_CLK_TCK")
        for name, count in zip(CPU_FIELDS, ticks)
    }
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        interface, byte_count, packet_count = line.replace(":", " ").split()[:3]
        counters[f"{interface}_received_bytes"] = int(byte_count)
        counters[f"{interface}_received_packets"] = int(packet_count)
    return counters | read_thread_seconds()


def read_thread_seconds() -> dict[str, float]:
    """Returns the CPU seconds of this machine's live threads, by name without its number."""
    seconds_by_name: dict[str, float] = defaultdict(float)
    for stat_file in Path("/proc").glob("[0-9]*/task/*/stat"):
        try:
            name, _, fields = stat_file.read_text().partition("(")[2].rpartition(")")
        except OSError:
            continue
        ticks = sum(map(int, fields.split()[11:13]))
        key = "thread:" + re.sub(r"[-#/:\d]+$", "", name)
        seconds_by_name[key] += ticks / os.sysconf("SC_CLK_TCK")
    return seconds_by_name


class Machine:
    """One machine's part in one run."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.launcher = str(options.installation / "bin/spotline")
        self.process_name = f"{options.role}-{options.index}"
        self.run_directory = options.work_directory / options.name / self.process_name
        self.run_directory.mkdir(parents=True, exist_ok=True)
        options.results_directory.mkdir(parents=True, exist_ok=True)
        self.endpoints = [
            f"http://{host}:{options.base_port + index}"
            for index, host in enumerate(options.stores.split(","))
        ]
        self.slot_count: int = options.workers * options.cores
        self.hash_chain_arguments = {
            "rows": HASH_CHAIN_ROWS_PER_SLOT * self.slot_count,
            "rounds": HASH_CHAIN_ROUND_COUNT,
            "stages": options.stages,
        }
        # Each run has its own ports, so that no process joins the group of the previous run.
        first_port = (
            options.base_port + 2000 + 15 * (zlib.crc32(options.name.encode()) % 200)
        )
        self.coordinators = [
            f"{host}:{first_port + 3 * index}"
            for index, host in enumerate(options.coordinators.split(","))
        ]
        self.connection_options = [
            f"--coordinators={','.join(self.coordinators)}",
            f"--credentials={options.credentials}",
        ]
        token = (options.credentials / "api-token").read_bytes()
        os.environ.update(
            SPOTLINE_S3_SHARDS=",".join(self.endpoints),
            AWS_ACCESS_KEY_ID="spotline",
            AWS_SECRET_ACCESS_KEY=hashlib.sha256(b"store" + token).hexdigest(),
            AWS_REGION="us-east-1",
            AWS_EC2_METADATA_DISABLED="true",
        )
        if options.time_scale_from:
            wall_seconds = self.wait_for_time("wall", 0.5, 15, options.time_scale_from)
            options.time_scale = FULL_SIZE_SECONDS / wall_seconds

    def request_object(
        self, endpoint: str, key: str, content: str | None = None
    ) -> str | None:
        """Reads an object of one shard, or writes `content` to it. Returns None on failure."""
        command = ["curl", "--silent", "--fail", "--noproxy", "*", "--max-time", "60"]
        command += ["--config", "-", "--aws-sigv4", "aws:amz:us-east-1:s3"]
        command += ["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
        if content is not None:
            command += ["--request", "PUT", "--data-binary", content, "--retry", "5"]
        result = subprocess.run(
            [*command, f"{endpoint}/{BUCKET}/{key}"],
            input=f"user = spotline:{os.environ['AWS_SECRET_ACCESS_KEY']}",
            capture_output=True,
            text=True,
            check=False,
        )
        return result.stdout if result.returncode == 0 else None

    def find_object(self, key: str) -> str | None:
        """Reads an object from the shard that has it. Returns None on failure."""
        for endpoint in self.endpoints:
            if (content := self.request_object(endpoint, key)) is not None:
                return content
        return None

    def publish_time(self, event: str, seconds: float) -> None:
        key = f"{self.options.name}/{event}"
        for endpoint in self.endpoints:
            if self.request_object(endpoint, key, str(seconds)) is None:
                print(f"cannot write {key} to {endpoint}", file=sys.stderr)

    def wait_for_time(
        self,
        event: str,
        interval_seconds: float,
        timeout_seconds: float,
        run_name: str = "",
    ) -> float:
        endpoint = self.endpoints[self.options.index % len(self.endpoints)]
        key = f"{run_name or self.options.name}/{event}"
        deadline = time.monotonic() + timeout_seconds
        while time.monotonic() < deadline:
            if content := self.request_object(endpoint, key):
                return float(content)
            time.sleep(interval_seconds)
        raise TimeoutError(f"no {event} time within timeout_seconds={timeout_seconds}")

    def write_result(self, result: dict[str, Any]) -> None:
        file_name = f"{self.options.name}.{self.process_name}.json"
        (self.options.results_directory / file_name).write_text(json.dumps(result))

    def measure_run(self, chaos: subprocess.Popen[str] | None) -> None:
        """Passes the start time to `chaos`, and records the use of this machine until the end."""
        start_time = self.wait_for_time("start", 1, JOIN_TIMEOUT_SECONDS + 60)
        if chaos is not None and chaos.stdin is not None:
            print(start_time, file=chaos.stdin, flush=True)
        time.sleep(max(0, start_time - time.time()))
        start_counters = read_counters()
        self.wait_for_time("end", 3, self.options.timeout + 60)
        self.write_result(
            {
                name: round(value - start_counters.get(name, 0), 2)
                for name, value in read_counters().items()
                if value > start_counters.get(name, 0)
            }
        )

    def compute_store_cap(self) -> float:
        """Returns the MB/s of all shards for checkpoints and output, or 0 for no cap."""
        if self.options.job == "hash-chain":
            time_factor = float(self.options.time_scale) / HASH_CHAIN_TIME_SCALE
            return HASH_CHAIN_STORE_MB_PER_SLOT_SECOND * self.slot_count * time_factor
        data_scale = self.options.pairs * INPUT_BYTES_PER_PAIR / 30e12
        return float(2000 * data_scale * (self.options.time_scale or 0))

    def run_store(self) -> None:
        """Replaces this machine's shard with one that has the run's caps, and leaves it running."""
        options = self.options
        data_directory = options.work_directory / self.process_name
        pid_file = data_directory.with_suffix(".pid")
        if pid_file.exists():
            pid = int(pid_file.read_text())
            while is_store_process(pid, data_directory):
                os.kill(pid, signal.SIGKILL)
                time.sleep(0.2)
        command = [self.launcher, "store", f"--data-directory={data_directory}"]
        command += [f"--host={options.stores.split(',')[options.index]}"]
        command += [f"--port={options.base_port + options.index}"]
        command += [f"--bucket={BUCKET}", f"--bucket={INPUT_BUCKET}"]
        if options.time_scale:
            cap_mb_per_second = self.compute_store_cap() / len(self.endpoints)
            command += [f"--bandwidth={cap_mb_per_second}"]
            command += [f"--bandwidth={INPUT_BUCKET}={10 * cap_mb_per_second}"]
            command += [f"--latency={0.1 / options.time_scale:.6f}"]
        with (self.run_directory / "store.log").open("w") as log:
            store = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )
        pid_file.write_text(str(store.pid))
        self.measure_run(None)

    def run_chaos(self, role_options: list[str]) -> None:
        options = self.options
        trace = options.trace
        if trace is None:
            trace = self.run_directory / "no-faults.csv"
            trace.write_text("time_s,event,target,value\n")
        command = [self.launcher, "chaos", *self.connection_options, *role_options]
        command += [
            f"--trace={trace}",
            f"--time-scale={options.time_scale or 1}",
            "--start-time=-",
        ]
        command += [
            f"--work-directory={self.run_directory}",
            f"--keep-logs={self.run_directory}",
        ]
        with (
            (self.run_directory / "chaos.log").open("w") as log,
            subprocess.Popen(
                command + options.chaos_option,
                stdin=subprocess.PIPE,
                stdout=log,
                stderr=log,
                text=True,
            ) as chaos,
        ):
            try:
                self.measure_run(chaos)
            finally:
                chaos.terminate()

    def run_coordinator(self) -> None:
        address = self.coordinators[self.options.index]
        store_uri = f"s3://{BUCKET}/{self.options.name}/cluster"
        self.run_chaos(
            ["--slots=none", f"--coordinator-address={address}", f"--store={store_uri}"]
        )

    def run_worker(self) -> None:
        options = self.options
        self.run_chaos(
            [
                f"--slots={options.index}",
                f"--cores={options.cores}",
                f"--worker-option=--host={options.host}",
                f"--worker-option=--port={options.base_port + 1000 + options.index}",
            ]
        )

    def call_cli(self, *arguments: str) -> dict[str, Any]:
        command = [self.launcher, *arguments, "--json", *self.connection_options]
        with (self.run_directory / "client.log").open("a") as log:
            output = subprocess.run(
                command, stdout=subprocess.PIPE, stderr=log, check=False
            ).stdout
        reply: dict[str, Any] = json.loads(output or "{}")
        return reply

    def wait_for_workers(self) -> None:
        deadline = time.monotonic() + JOIN_TIMEOUT_SECONDS
        while True:
            status = self.call_cli("cluster", "status")
            worker_count = len(status.get("workers", []))
            roles = [member["role"] for member in status.get("coordinators", [])]
            has_all_voters = roles.count("follower") == len(self.coordinators) - 1
            if worker_count >= self.options.workers and has_all_voters:
                return
            if time.monotonic() > deadline:
                raise TimeoutError(
                    f"worker_count={worker_count} and roles={roles} have joined"
                )
            time.sleep(0.5)

    def list_output_files(self) -> list[dict[str, Any]]:
        """Returns the manifest entry of every committed part file."""
        manifest = self.find_object(f"{self.options.name}/output/_manifest.json")
        return list(json.loads(manifest)["files"]) if manifest else []

    def check_hash_chain_output(self, paths: list[str]) -> bool:
        """Streams the part files, which pass the store's cap again, to CheckHashChain."""
        java_home = os.environ.get("JAVA_HOME")
        command = [f"{java_home}/bin/java" if java_home else "java", "-cp"]
        command += [
            f"{self.options.installation}/lib/spotline.jar:{self.options.examples_jar}"
        ]
        command += [
            f"{PACKAGE}.scheduling.CheckHashChain",
            *map(str, self.hash_chain_arguments.values()),
        ]
        with subprocess.Popen(command, stdin=subprocess.PIPE, text=True) as checker:
            for path in paths:
                content = self.find_object(f"{self.options.name}/output/{path}")
                if content is None:
                    raise OSError(f"cannot read path={path} of the output")
                print(content, end="", file=checker.stdin)
        return checker.returncode == 0

    def create_job_arguments(self) -> list[str]:
        options = self.options
        input_uri = f"s3://{INPUT_BUCKET}/{options.pairs}"
        output_option = f"--output=s3://{BUCKET}/{options.name}/output"
        if options.job == "hash-chain":
            return [
                f"{PACKAGE}.scheduling.HashChain",
                *(
                    f"--arg={name}={value}"
                    for name, value in self.hash_chain_arguments.items()
                ),
                output_option,
            ]
        if options.generate:
            return [
                f"{PACKAGE}.nightly.GenerateReadsJob",
                f"--arg=pairs={options.pairs}",
                f"--output={input_uri}",
            ]
        return [
            f"{PACKAGE}.nightly.NightlyPipeline",
            f"--input={input_uri}",
            "--arg=layout=parts",
            output_option,
        ]

    def summarize_completed_job(self, report: dict[str, Any]) -> dict[str, Any]:
        """The ideal time is that of this run, so it is valid only without faults."""
        files = self.list_output_files()
        digests = sorted((file["path"], file["length"], file["xxh3"]) for file in files)
        useful_seconds = report["compute_seconds"] - report["recomputed_seconds"]
        summary = {
            "ideal_seconds": useful_seconds / self.slot_count,
            "wall_per_ideal": report["wall_seconds"] * self.slot_count / useful_seconds,
            "output_digest": hashlib.sha256(json.dumps(digests).encode()).hexdigest()[
                :16
            ]
            if files
            else None,
        }
        if self.options.job == "hash-chain":
            summary["is_output_correct"] = self.check_hash_chain_output(
                [file["object"] for file in files]
            )
        return summary

    def run_client(self) -> None:
        options = self.options
        job = [str(options.examples_jar), *self.create_job_arguments()]
        job += [f"--policy={options.policy}", "--wait", f"--timeout={options.timeout}"]
        start_time = time.time()
        try:
            self.wait_for_workers()
            join_seconds = time.time() - start_time
            start_time = time.time() + START_DELAY_SECONDS
            self.publish_time("start", start_time)
            time.sleep(max(0, start_time - time.time()))
            report = self.call_cli("submit", *job) or self.call_cli("report")
            job_log = self.call_cli("logs").get("entries", [])
            if report.get("state") == "completed":
                self.publish_time("wall", report["wall_seconds"])
        except TimeoutError:
            self.publish_time("start", start_time)
            raise
        finally:
            self.publish_time("end", time.time())
        summary = {
            name: value for name, value in report.items() if not isinstance(value, list)
        }
        summary["time_scale"] = options.time_scale
        summary["input_bytes"] = (options.pairs or 0) * INPUT_BYTES_PER_PAIR
        summary["store_cap_mb_per_second"] = self.compute_store_cap()
        summary["join_seconds"] = join_seconds
        summary["trace_start_epoch_seconds"] = start_time
        # The report is kept even if the output check raises an error.
        self.write_result(report | summary | {"log": job_log})
        is_completed = report.get("state") == "completed"
        if is_completed:
            summary |= self.summarize_completed_job(report)
            self.write_result(report | summary | {"log": job_log})
        print(json.dumps(summary))
        sys.exit(not (is_completed and summary.get("is_output_correct", True)))


def is_store_process(pid: int, data_directory: Path) -> bool:
    try:
        arguments = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
    except (FileNotFoundError, ProcessLookupError):
        return False
    return f"--data-directory={data_directory}" in arguments


def main() -> None:
    machine = Machine(parse_options())
    {
        "store": machine.run_store,
        "coordinator": machine.run_coordinator,
        "worker": machine.run_worker,
        "client": machine.run_client,
    }[machine.options.role]()


if __name__ == "__main__":
    main()
