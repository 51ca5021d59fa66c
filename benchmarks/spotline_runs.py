"""Runs jobs on Spotline through its command line."""

import hashlib
import json
import os
import shutil
import subprocess
import time
import urllib.error
import urllib.request
import uuid
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from dataclasses import dataclass
from functools import cached_property
from http import HTTPStatus
from pathlib import Path
from typing import Any

from harness import EXAMPLES_JAR, SPOTLINE, Benchmark, Conditions, Digests, Fleet, Run
from store_log import analyze_store_log

NIGHTLY_CLASS = "nightly.NightlyPipeline"
FINAL_STATES = {"completed": "completed", "failed": "failed", "cancelled": "failed"}


def run_command(
    log_directory: Path,
    *arguments: object,
    check: bool = False,
    launcher: Path = SPOTLINE,
) -> str:
    """Return standard output. Standard error is appended to client.log."""
    with (log_directory / "client.log").open("a") as log:
        command = [str(argument) for argument in (launcher, *arguments)]
        return subprocess.run(
            command, stdout=subprocess.PIPE, stderr=log, text=True, check=check
        ).stdout


def format_fleet_options(fleet: Fleet) -> list[str]:
    return [
        f"--workers={fleet.worker_count}",
        f"--cores={fleet.core_count}",
        f"--worker-memory={fleet.heap_mb}m",
    ]


def digest_outputs(output_directory: Path) -> Digests:
    digests = {}
    for directory in filter(Path.is_dir, output_directory.iterdir()):
        digest = hashlib.sha256()
        for part in sorted(directory.glob("part-*")):
            digest.update(part.read_bytes())
        digests[directory.name] = digest.hexdigest()
    return digests


def sum_shuffled_bytes(stages: list[dict[str, Any]]) -> float:
    """Return the stored bytes that all stages read through a shuffle."""
    return sum(
        float(stages[edge["stage_index"]]["stored_bytes"])
        for stage in stages
        for edge in stage["inputs"]
        if edge["kind"] == "shuffle"
    )


def read_tree_cpu_seconds(pid: int) -> float:
    """Return the user and system time of a process and its descendants, ended ones included."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    return sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK") + sum(
        read_tree_cpu_seconds(int(child)) for child in children
    )


def create_run(report_path: Path, output_directory: Path | str) -> Run:
    """Keep the report's totals, and digest the output unless it is a URI."""
    if not report_path.exists() or report_path.stat().st_size == 0:
        raise RuntimeError(
            f"spotline wrote no report; see {report_path.parent / 'client.log'}"
        )
    report: dict[str, Any] = json.loads(report_path.read_text())
    state = FINAL_STATES.get(report["state"], "timeout")
    details = {
        name: value for name, value in report.items() if not isinstance(value, list)
    }
    details["shuffled_bytes"] = sum_shuffled_bytes(report.get("stages", []))
    digests = (
        digest_outputs(output_directory)
        if state == "completed" and isinstance(output_directory, Path)
        else {}
    )
    return Run(
        state, report["wall_seconds"], digests, details | {"report": report_path}
    )


@dataclass
class SpotlineCluster:
    """A running cluster whose jobs read and write local directories."""

    data_directory: Path
    log_directory: Path
    timeout_seconds: float
    launcher: Path
    examples_jar: Path = EXAMPLES_JAR
    job_count: int = 0

    def get_cluster_option(self) -> str:
        return f"--cluster={self.data_directory / 'cluster'}"

    def read_worker_cpu_seconds(self) -> float:
        pid_files = (self.data_directory / "cluster" / "pids").glob("worker*")
        return sum(
            read_tree_cpu_seconds(int(file.read_text().split()[0]))
            for file in pid_files
        )

    def run_job(
        self, class_name: str, input_directory: Path, row_count: int = 0
    ) -> Run:
        output_directory = self.data_directory / f"output-{self.job_count}"
        run = self.submit_job(
            class_name,
            output_directory,
            f"--input={input_directory}",
            f"--arg=rows={row_count}",
        )
        shutil.rmtree(output_directory, ignore_errors=True)
        return run

    def run_script(self, script: str, output_directory: Path) -> Run:
        """The wall time is the job's. command_seconds includes the client's start and planning."""
        self.job_count += 1
        report_path = self.log_directory / f"report-{self.job_count}.json"
        arguments = [self.get_cluster_option(), "--json", "--quiet", "-c", script]
        arguments += [
            f"--output={output_directory}",
            f"--timeout={self.timeout_seconds:.0f}s",
        ]
        start_time = time.monotonic()
        report_path.write_text(run_command(self.log_directory, "sql", *arguments))
        command_seconds = time.monotonic() - start_time
        run = create_run(report_path, output_directory)
        run.details["command_seconds"] = command_seconds
        return run

    @cached_property
    def leader_address(self) -> str:
        arguments = ["cluster", "status", self.get_cluster_option(), "--json"]
        status = json.loads(run_command(self.log_directory, *arguments, check=True))
        return next(
            str(node["api_address"])
            for node in status["coordinators"]
            if node["role"] == "leader"
        )

    def send_request(self, path: str, body: dict[str, Any] | None = None) -> str:
        """Return the reply of the REST API."""
        token_path = self.data_directory / "cluster" / "credentials" / "api-token"
        token = token_path.read_text().strip()
        request = urllib.request.Request(
            f"http://{self.leader_address}{path}",
            None if body is None else json.dumps(body).encode(),
            {"Authorization": f"Bearer {token}"},
        )
        while True:
            try:
                with urllib.request.urlopen(request) as response:
                    return str(response.read().decode())
            except urllib.error.HTTPError as error:
                reply = error.read().decode()
                if (
                    error.code != HTTPStatus.SERVICE_UNAVAILABLE
                    or "planning" not in reply
                ):
                    raise RuntimeError(f"{path} returned {reply}") from error

    def request_script(self, script: str, output_directory: Path) -> Run:
        """The wall time is the job's. request_seconds includes the planning and the requests."""
        self.job_count += 1
        report_path = self.log_directory / f"report-{self.job_count}.json"
        submission = {
            "idempotency_key": str(uuid.uuid4()),
            "sql": {"text": script},
            "output_uri": str(output_directory),
        }
        # The first request also looks up the leader's address.
        self.send_request("/v1/cluster")
        start_time = time.monotonic()
        job_id = json.loads(self.send_request("/v1/jobs", submission))["job_id"]
        while True:
            report = self.send_request(f"/v1/jobs/{job_id}?wait_seconds=10")
            request_seconds = time.monotonic() - start_time
            if (
                json.loads(report)["state"] in FINAL_STATES
                or request_seconds > self.timeout_seconds
            ):
                break
        report_path.write_text(report)
        run = create_run(report_path, output_directory)
        run.details["request_seconds"] = request_seconds
        return run

    def submit_job(
        self, class_name: str, output_directory: Path | str, *options: str
    ) -> Run:
        """Wait for the job, and keep its output. options are those of `spotline submit`."""
        self.job_count += 1
        report_path = self.log_directory / f"report-{self.job_count}.json"
        arguments = [self.get_cluster_option(), "--wait", "--json", "--quiet", *options]
        arguments += [
            f"--output={output_directory}",
            f"--timeout={self.timeout_seconds:.0f}s",
        ]
        job = [self.examples_jar, f"io.spotline.examples.{class_name}"]
        report_path.write_text(
            run_command(
                self.log_directory, "submit", *job, *arguments, launcher=self.launcher
            )
        )
        run = create_run(report_path, output_directory)
        if run.state == "timeout":
            run_command(
                self.log_directory,
                "cancel",
                self.get_cluster_option(),
                run.details["job_id"],
                launcher=self.launcher,
            )
        return run


@contextmanager
def start_spotline(
    benchmark: Benchmark,
    fleet: Fleet,
    *options: str,
    launcher: Path = SPOTLINE,
    kept_directory: Path | None = None,
) -> Iterator[SpotlineCluster]:
    """options are those of `spotline cluster up`. The data is deleted unless it is in kept_directory."""
    log_directory = benchmark.create_log_directory("spotline")
    with (
        nullcontext(kept_directory)
        if kept_directory
        else benchmark.create_data_directory()
    ) as data_directory:
        cluster = SpotlineCluster(
            data_directory, log_directory, benchmark.options.timeout_seconds, launcher
        )
        option = cluster.get_cluster_option()
        try:
            run_command(
                log_directory,
                "cluster",
                "up",
                option,
                *format_fleet_options(fleet),
                *options,
                check=True,
                launcher=launcher,
            )
            yield cluster
        finally:
            run_command(log_directory, "cluster", "down", option, launcher=launcher)
            for log in (data_directory / "cluster" / "logs").glob("*"):
                shutil.copy(log, log_directory)


def run_spotline_nightly(
    benchmark: Benchmark,
    fleet: Fleet,
    input_directory: Path,
    conditions: Conditions,
    *options: str,
) -> Run:
    """Run on a new cluster with all data in its store. options are those of `spotline demo`."""
    log_directory = benchmark.create_log_directory("spotline")
    report_path = log_directory / "report.json"
    cap = conditions.store_megabytes_per_second
    with benchmark.create_data_directory() as data_directory:
        output_directory = data_directory / "output"
        arguments = [*format_fleet_options(fleet), "--quiet", f"--report={report_path}"]
        arguments += [f"--input={input_directory}", f"--output={output_directory}"]
        arguments += [
            f"--work-directory={data_directory}",
            f"--keep-logs={log_directory}",
        ]
        arguments += [
            f"--trace={conditions.trace or 'none'}",
            f"--time-scale={conditions.time_scale}",
        ]
        arguments += [f"--timeout={benchmark.options.timeout_seconds}s"]
        arguments += [] if cap is None else [f"--store-bandwidth={cap}"]
        run_command(log_directory, "demo", *arguments, *options)
        run = create_run(report_path, output_directory)
    if cap is not None:
        run.details["store"] = analyze_store_log(
            log_directory / "store-requests.log", cap * 1e6, run.details
        )
    return run


def measure_failure_free_runs(
    benchmark: Benchmark,
    fleet: Fleet,
    input_directory: Path,
    conditions: Conditions,
    case: str,
) -> Run:
    """Return the fastest of the runs without a trace, copies or checkpoints."""
    runs = []
    for _ in range(benchmark.options.rounds):
        run = run_spotline_nightly(
            benchmark, fleet, input_directory, conditions, "--policy=lineage"
        )
        runs.append(
            benchmark.record_run(run, input_directory, case=case, engine="spotline")
        )
        if not run.is_completed():
            raise RuntimeError(
                f"a failure-free run ended as {run.state}: {run.details['report']}"
            )
    return min(runs, key=lambda run: run.wall_seconds)
