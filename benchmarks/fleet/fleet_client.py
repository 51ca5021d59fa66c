"""Machine 0 submits each job. It checks a run's output while the next run starts."""

import contextlib
import dataclasses
import gzip
import hashlib
import json
import os
import shlex
import shutil
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import fleet_summary
from fleet_events import EventServer
from fleet_machine import INPUT_BUCKET, run_process
from fleet_settings import HASHING_JOBS, Fleet, Run

PACKAGE = "io.spotline.examples"
FULL_SIZE_SECONDS = 9000
COUNTER_TIMEOUT_SECONDS = 30

# By pair count, the digest of the concatenated parts, which does not depend on the plan.
NIGHTLY_ROW_DIGESTS = {2_500_000: "d491d43f5e4686f4"}

# The time after a submission at which the leader's code is compiled, and its machine has spare CPU.
WARMUP_SECONDS = 30

# The time without a further member after which a run starts without the missing ones.
MISSING_MEMBER_SECONDS = 15
KNOWN_MISSING_MEMBER_SECONDS = 2


def print_progress(run: Run, message: str) -> None:
    print(f"{time.strftime('%H:%M:%S')} {run.name}: {message}", flush=True)


class RunClient:
    """One run, from the start of its cluster to its result file."""

    def __init__(self, fleet: Fleet, events: EventServer, run: Run) -> None:
        self.fleet = fleet
        self.events = events
        self.run = run
        self.directory = fleet.create_directory(run, "client")
        self.log_path = self.directory / "client.log"
        self.output_uri = f"s3://{run.get_bucket()}/output"
        self.hashing_arguments = {
            "rows": run.rows_per_slot * fleet.slot_count,
            "rounds": run.round_count,
            "stages": run.stage_count,
        }
        self.checker_scope = contextlib.ExitStack()
        self.checker: subprocess.Popen[str] | None = None
        self.result: dict[str, Any] = {
            "settings": dataclasses.asdict(run)
            | {"installation": str(run.installation)},
            "worker_count": fleet.worker_count,
            "slot_count": fleet.slot_count,
            "first_worker_index": fleet.first_worker_index,
            "report": {},
        }

    def get_result_path(self, suffix: str) -> Path:
        return self.fleet.results_directory / f"{self.run.name}.{suffix}"

    def publish_events(self, *events: str) -> None:
        for event in events:
            self.events.publish_value(f"{self.run.name}/{event}", time.time())

    def create_command(self, *arguments: str) -> list[str]:
        options = self.fleet.list_connection_options(self.run)
        return [self.run.get_launcher(), *arguments, *options]

    def call_cli(self, *arguments: str) -> bytes:
        """Returns the standard output, which is empty after an error."""
        with self.log_path.open("a") as log:
            return subprocess.run(
                self.create_command(*arguments),
                stdout=subprocess.PIPE,
                stderr=log,
                check=False,
            ).stdout

    def query_cli(self, *arguments: str) -> dict[str, Any]:
        reply: dict[str, Any] = json.loads(self.call_cli(*arguments, "--json") or "{}")
        return reply

    def wait_for_members(self, previous_member_count: int | None) -> None:
        fleet = self.fleet
        deadline = time.monotonic() + fleet.join_timeout_seconds
        for shard_index in range(fleet.store_count):
            key = f"{self.run.name}/store/{shard_index}"
            if not self.events.wait_for_value(key, deadline - time.monotonic()):
                raise TimeoutError(f"the store's shard_index={shard_index} is missing")
        member_count, change_time = 0, time.monotonic()
        while True:
            status = self.query_cli("cluster", "status")
            workers = status.get("workers", [])
            roles = [member["role"] for member in status.get("coordinators", [])]
            voter_count = roles.count("leader") + roles.count("follower")
            if len(workers) + voter_count != member_count:
                member_count, change_time = len(workers) + voter_count, time.monotonic()
            wait_seconds = (
                KNOWN_MISSING_MEMBER_SECONDS
                if member_count == previous_member_count
                else MISSING_MEMBER_SECONDS
            )
            if member_count >= fleet.worker_count + fleet.coordinator_count or (
                len(workers) >= max(1, fleet.worker_count - fleet.max_missing_count)
                and time.monotonic() - change_time >= wait_seconds
            ):
                break
            if time.monotonic() > deadline:
                raise TimeoutError(
                    f"only worker_count={len(workers)} and roles={roles} have joined"
                )
            time.sleep(0.2)
        ports = {int(worker["address"].rpartition(":")[2]) for worker in workers}
        self.result["member_count"] = member_count
        self.result["missing_slots"] = [
            slot_index
            for slot_index in range(fleet.worker_count)
            if fleet.base_port + 1000 + slot_index not in ports
        ]

    def create_job_arguments(self) -> list[str]:
        run = self.run
        input_uri = f"s3://{INPUT_BUCKET}/{run.pair_count}"
        if run.job in HASHING_JOBS:
            return [
                f"{PACKAGE}.scheduling.{HASHING_JOBS[run.job]}",
                *(f"--arg={k}={v}" for k, v in self.hashing_arguments.items()),
                f"--output={self.output_uri}",
            ]
        if run.job == "generate-nightly":
            return [
                f"{PACKAGE}.nightly.GenerateReadsJob",
                f"--arg=pairs={run.pair_count}",
                f"--output={input_uri}",
            ]
        weight = [f"--arg=rounds={run.round_count}", f"--arg=wait_us={run.wait_micros}"]
        return [
            f"{PACKAGE}.nightly.NightlyPipeline",
            f"--input={input_uri}",
            *(weight if run.job == "weighted-nightly" else []),
            "--arg=layout=parts",
            f"--output={self.output_uri}",
        ]

    def start_checker(self) -> None:
        """The checker computes its sample during the job, and then waits for the output."""
        java_home = os.environ.get("JAVA_HOME")
        library = self.fleet.installation / "lib/spotline.jar"
        command = [
            *["nice", "-n", "19", f"{java_home}/bin/java" if java_home else "java"],
            *["-Xmx512m", "-cp", f"{library}:{self.fleet.examples_jar}"],
            f"{PACKAGE}.scheduling.Check{HASHING_JOBS[self.run.job]}",
            *map(str, self.hashing_arguments.values()),
        ]
        self.checker = self.checker_scope.enter_context(
            run_process(command, self.log_path)
        )

    def follow_job(self, job_id: str) -> None:
        """Prints progress and exports the attempts, until the job ends or its timeout expires."""
        timeout_option = f"--timeout={self.run.timeout_seconds}"
        trace_option = f"--trace-events={self.get_result_path('trace.json.gz')}"
        # Release 0.2.0 exports no attempts.
        if b"--trace-events" in self.call_cli("report", "--help"):
            arguments = ["report", job_id, "--wait", timeout_option, trace_option]
        else:
            arguments = ["status", job_id, "--wait", timeout_option]
        with (
            self.get_result_path("report.txt").open("w") as report_text,
            subprocess.Popen(
                self.create_command(*arguments),
                stdout=report_text,
                stderr=subprocess.PIPE,
                text=True,
            ) as follower,
        ):
            assert follower.stderr is not None
            for line in follower.stderr:
                print_progress(self.run, line.strip())
        if follower.returncode != 0:
            self.call_cli("cancel", job_id)

    def run_job(self, time_scale: float, previous_member_count: int | None) -> None:
        run = self.run
        self.result["time_scale"] = time_scale
        join_start_time = time.monotonic()
        self.wait_for_members(previous_member_count)
        self.result["join_seconds"] = time.monotonic() - join_start_time
        self.result["trace_start_epoch_seconds"] = time.time()
        self.publish_events("start")
        job_id = self.query_cli(
            "submit",
            str(self.fleet.examples_jar),
            *self.create_job_arguments(),
            f"--policy={run.policy}",
        ).get("job_id")
        if not job_id:
            raise OSError(f"the submission has failed; see {self.log_path}")
        print_progress(
            run,
            f"started after {self.result['join_seconds']:.1f} s with"
            f" missing_slots={self.result['missing_slots']}; to skip to the next run: "
            + shlex.join(self.create_command("cancel", job_id)),
        )
        if run.job in HASHING_JOBS:
            self.start_checker()
        warmup = threading.Timer(WARMUP_SECONDS, self.publish_events, ["warm"])
        warmup.daemon = True
        warmup.start()
        self.follow_job(job_id)
        self.publish_events("warm", "end")
        with ThreadPoolExecutor() as pool:
            log = pool.submit(self.query_cli, "logs", job_id)
            self.result["report"] = self.query_cli("report", job_id)
            self.result["log"] = log.result().get("entries", [])

    def download_output(self) -> list[Path]:
        """Returns the part files, whose checksums 'spotline get' has verified."""
        directory = self.directory / "output"
        if not self.call_cli("get", self.output_uri, str(directory)):
            raise OSError(f"cannot download the output; see {self.log_path}")
        return sorted(directory.glob("**/part-*"))

    def check_output(self, paths: list[Path]) -> None:
        digest, row_digest = hashlib.sha256(), hashlib.sha256()
        for path in paths:
            content = path.read_bytes()
            row_digest.update(content)
            digest.update(f"{path.parent.name}/{path.name} {len(content)}".encode())
            digest.update(content)
        self.result["output_digest"] = digest.hexdigest()[:16]
        self.result["row_digest"] = row_digest.hexdigest()[:16]
        if self.checker is None:
            if expected_digest := NIGHTLY_ROW_DIGESTS.get(self.run.pair_count):
                is_correct = self.result["row_digest"] == expected_digest
                self.result["is_output_correct"] = is_correct
        else:
            assert self.checker.stdin is not None
            # A checker that has found an error does not read the rest.
            with contextlib.suppress(BrokenPipeError), self.checker.stdin as stdin:
                for path in paths:
                    stdin.write(path.read_text(errors="replace"))
            self.result["is_output_correct"] = self.checker.wait() == 0
        shutil.rmtree(self.directory / "output")

    def finish_run(self) -> None:
        """Checks the output, collects the machines' counters, and rewrites the summary."""
        self.write_result()
        deadline = time.monotonic() + COUNTER_TIMEOUT_SECONDS
        has_output = (
            self.result["report"].get("state") == "completed"
            and self.run.job != "generate-nightly"
        )
        with self.checker_scope:
            try:
                if has_output:
                    self.check_output(self.download_output())
            except OSError as error:
                self.result["error"] = str(error)
            finally:
                self.publish_events("downloaded")
        self.result["machines"] = [
            self.events.wait_for_value(
                f"{self.run.name}/machine/{index}", deadline - time.monotonic()
            )
            for index in range(self.fleet.machine_count)
        ]
        self.write_samples()
        self.write_result()
        summaries = fleet_summary.write_summary(self.fleet.results_directory)
        print_progress(
            self.run, fleet_summary.format_headline(summaries[self.run.name])
        )

    def write_samples(self) -> None:
        """Moves the machines' samples, which are large, to a file of their own."""
        samples = [
            counters.pop("samples") if counters else []
            for counters in self.result["machines"]
        ]
        content = gzip.compress(json.dumps(samples).encode(), compresslevel=4)
        self.get_result_path("samples.json.gz").write_bytes(content)

    def write_result(self) -> None:
        """The file is also a job report, as 'spotline simulate --job-report' reads it."""
        run_fields = {k: v for k, v in self.result.items() if k != "report"}
        content = self.result["report"] | {"run": run_fields}
        self.get_result_path("json").write_text(json.dumps(content))


def run_client(fleet: Fleet, events: EventServer) -> bool:
    """Returns whether all runs have completed with correct output."""
    fleet.results_directory.mkdir(parents=True, exist_ok=True)
    time_scales = {run.name: run.time_scale for run in fleet.runs}
    member_count = None
    with ThreadPoolExecutor(max_workers=1) as pool:
        checks = []
        for run in fleet.runs:
            client = RunClient(fleet, events, run)
            try:
                if run.time_scale_from and not time_scales[run.name]:
                    raise OSError(f"the run {run.time_scale_from} has not completed")
                client.run_job(time_scales[run.name], member_count)
            except OSError as error:
                client.result["error"] = str(error)
            member_count = client.result.get("member_count")
            client.publish_events("start", "warm", "end", "collected")
            report = client.result["report"]
            for later in fleet.runs:
                if later.time_scale_from == run.name:
                    time_scales[later.name] = (
                        FULL_SIZE_SECONDS / report["wall_seconds"]
                        if report.get("state") == "completed"
                        else 0
                    )
                    events.publish_value(
                        f"{later.name}/time-scale", time_scales[later.name]
                    )
            checks.append(pool.submit(client.finish_run))
        for check in checks:
            check.result()
    summaries = fleet_summary.write_summary(fleet.results_directory)
    return all(summaries[run.name]["is_successful"] for run in fleet.runs)
