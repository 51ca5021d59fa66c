"""Concurrent clients that submit, poll, cancel and read jobs, and the final audit."""

import contextlib
import hashlib
import io
import json
import random
import subprocess
import tempfile
import time
import zipfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from itertools import repeat
from pathlib import Path

from promises.api_client import TERMINAL_STATES, ApiClient
from promises.branch_plans import expand_branches
from promises.branch_reference import MAX_FAILED_BRANCH_COUNTS
from promises.configuration import get_configuration, list_baseline_kinds
from promises.decision_log import decode_decision
from promises.history import (
    CACHE_PREFIX,
    EXPORT_PREFIX,
    FAULT_FREE_KEY_PREFIX,
    FinalState,
    Json,
    OutputRead,
    Recorder,
    Settings,
    StoreRequest,
    Submission,
)
from promises.output_moves import OutputMover, get_target_uri
from promises.outputs import (
    INNER_NAME,
    MANIFEST_NAME,
    OUTER_SUFFIX,
    OutputReader,
    list_failed_branches,
    list_files,
)
from promises.processes import list_live_processes
from promises.submissions import choose_submission
from promises.workload import CHANGED_INPUT_PATH, Workload, format_input_lines

SLOTS_PER_WORKER = 2
STORE_PATH = "cluster/state"
# The kernel stamps files with a clock that lags by up to one timer tick.
FILE_TIME_TOLERANCE_SECONDS = 0.02
# The length of the fault-free period after which an unfinished job is a violation.
COMPLETION_TIMEOUT_SECONDS = 120
CLEANUP_TIMEOUT_SECONDS = 20
# The leader collects the caches every 5 minutes.
COLLECTION_TIMEOUT_SECONDS = 300
AUDIT_TIMEOUT_SECONDS = 5
MAX_FAULT_FREE_GROUP_COUNT = 6


@dataclass(frozen=True)
class Deployment:
    coordinator_addresses: list[str]
    store_address: str
    # A directory that all processes share, for file:// outputs.
    output_directory: Path | None = None
    clock_tolerance: float = 0
    # Replaces S3 as the cluster's store.
    store_directory: Path | None = None

    def get_store_uri(self) -> str:
        return (
            f"file://{self.store_directory}"
            if self.store_directory
            else f"s3://{STORE_PATH}"
        )


def wait_until(is_satisfied: Callable[[], object], timeout: float) -> bool:
    deadline = time.monotonic() + timeout
    while not is_satisfied():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.05)
    return True


def count_hanging_commands() -> int:
    """Call only inside a run's PID namespace. See tools/number-lines."""
    return sum(process.name == "tail" for process in list_live_processes())


class Clients:
    def __init__(
        self, seed: int, workload: Workload, deployment: Deployment, recorder: Recorder
    ) -> None:
        self.seed = seed
        self.configuration = get_configuration(seed)
        self.workload = workload
        self.deployment = deployment
        self.recorder = recorder
        self.store = workload.create_store_client(deployment.store_address)
        expected_files = workload.read_expected_files()
        self.output_reader = OutputReader(
            self.store,
            recorder.directory / "unexpected-files",
            {digest for files in expected_files.values() for digest in files.values()},
        )
        self.output_mover = OutputMover(self.store, recorder)
        self.worker_count = self.configuration.worker_count
        self.requests = workload.read_requests()
        self.submissions: dict[str, Submission] = {}
        self.submissions_by_job_id: dict[str, Submission] = {}
        self.completed_job_ids: set[str] = set()
        self.ended_keys: set[str] = set()
        self.accepts_new_jobs = True
        self.deadline = float("inf")
        stages = {
            kind: request["graph"]["stages"] for kind, request in self.requests.items()
        }
        recorder.record_event(
            Settings(
                seed,
                deployment.clock_tolerance,
                self.worker_count * SLOTS_PER_WORKER,
                expected_files,
                stages,
                deployment.store_directory is not None,
                {
                    kind: expand_branches(request["graph"])
                    for kind, request in self.requests.items()
                },
            )
        )

    def create_api_client(self) -> ApiClient:
        return ApiClient(
            self.deployment.coordinator_addresses,
            self.workload.credentials,
            self.recorder,
        )

    def is_expired(self) -> bool:
        return time.time() > self.deadline

    def start_fault_free_period(self) -> None:
        self.accepts_new_jobs = False
        self.deadline = time.time() + COMPLETION_TIMEOUT_SECONDS

    def find_cluster_errors(self, api: ApiClient) -> list[str]:
        """Describe how the cluster differs from a complete and idle one."""
        call, cluster = api.call_leader("cluster", "GET /v1/cluster")
        if call.status != 200:
            return [f"no leader answers: status={call.status} {call.message}"]
        errors = []
        roles = sorted(member["role"] for member in cluster["coordinators"])
        if roles != ["follower"] * (len(api.addresses) - 1) + ["leader"]:
            errors.append(f"the coordinators have roles={roles}")
        workers = cluster.get("workers", [])
        if len(workers) != self.worker_count:
            errors.append(f"worker_count={len(workers)}, expected {self.worker_count}")
        return errors + [
            f"a worker is not idle and empty: {worker}"
            for worker in workers
            if worker.get("stored_bytes") or worker.get("running_task_count")
        ]

    def wait_for_cluster(self) -> None:
        api = self.create_api_client()
        if not wait_until(lambda: not self.find_cluster_errors(api), 120):
            raise RuntimeError(
                f"the cluster did not start: {self.find_cluster_errors(api)}"
            )
        self.store.send_request(
            "PUT", CHANGED_INPUT_PATH, body=b"".join(format_input_lines())
        )

    def get_kind(self, job_id: str) -> str:
        submission = self.submissions_by_job_id.get(job_id)
        return submission.kind if submission else ""

    def record_output(self, uri: str) -> OutputRead | None:
        """Read an output and record the result. Return None if the store is unreachable."""
        try:
            result = self.output_reader.read_output(uri, self.get_kind)
        except OSError:
            return None
        self.recorder.record_event(result)
        return result

    def create_request(self, submission: Submission, jar_sha256: str) -> Json:
        """Return the fields of a SubmitRequest that depend on the kind of job."""
        template = self.requests[submission.kind]
        failed_count = MAX_FAILED_BRANCH_COUNTS.get(submission.kind, 0)
        return template | {
            "jar_sha256": jar_sha256,
            "arguments": template["arguments"]
            | {"tag": submission.key, "delay_millis": str(submission.delay_millis)},
            "options": {"max_failed_branch_count": failed_count},
        }

    def submit_job(
        self, api: ApiClient, submission: Submission, jar_variant: int = 0
    ) -> str:
        """Return the job's id, or an empty string after a refusal."""
        if submission.key not in self.submissions:
            self.submissions[submission.key] = submission
            self.recorder.record_event(submission)
        jar = io.BytesIO(self.workload.get_jar(submission.kind).read_bytes())
        with zipfile.ZipFile(jar, "a") as archive:
            archive.comment = str(jar_variant).encode()
        jar_sha256 = hashlib.sha256(jar.getvalue()).hexdigest()
        jar_path = f"/v1/jars/{jar_sha256}"
        if (
            api.retry_call(self.is_expired, "find_jar", f"GET {jar_path}")[0].status
            != 200
        ):
            api.retry_call(
                self.is_expired, "put_jar", f"PUT {jar_path}", body=jar.getvalue()
            )
        request = self.create_request(submission, jar_sha256)
        request |= {
            "idempotency_key": submission.key,
            "name": submission.key,
            "output_uri": submission.output_uri,
            "options": {
                "policy": submission.policy,
                "min_worker_count": submission.min_worker_count,
                "retention_seconds": submission.retention_seconds,
                "retains_completed": submission.retains_completed,
                "resumed_job_id": submission.resumed_job_id,
                "rerun_stages": submission.rerun_stages,
                "cache_name": submission.cache_name,
                **request.get("options", {}),
            },
        }
        body = json.dumps(request).encode()
        _, reply = api.retry_call(
            self.is_expired, "submit", "POST /v1/jobs", submission.key, body
        )
        job_id = str(reply.get("job_id", ""))
        if job_id:
            self.submissions_by_job_id[job_id] = submission
        return job_id

    def follow_job(
        self, api: ApiClient, job_id: str, cancel_time: float = float("inf")
    ) -> str:
        """Poll a job and its output until it ends. Return its last state."""
        submission = self.submissions_by_job_id[job_id]
        route = f"/v1/jobs/{job_id}"
        state, is_visible = "", False
        while state not in TERMINAL_STATES and not self.is_expired():
            if time.time() > cancel_time:
                cancel_time = float("inf")
                api.retry_call(
                    self.is_expired, "cancel", f"POST {route}/cancel", submission.key
                )
            call, report = api.call_leader("get", f"GET {route}", submission.key)
            if call.status == 404:
                break
            state = report.get("state", state)
            if not is_visible or state in TERMINAL_STATES:
                output = self.record_output(submission.output_uri)
                is_visible = bool(output and output.job_id)
            time.sleep(0.02 if state == "committing" else 0.12)
        self.ended_keys.add(submission.key)
        if state == "completed":
            self.completed_job_ids.add(job_id)
        return state

    def choose_submission(self, generator: random.Random, key: str) -> Submission:
        return choose_submission(
            self.seed, generator, key, self.deployment.output_directory
        )

    def run_job(
        self, api: ApiClient, generator: random.Random, submission: Submission
    ) -> str:
        jar_variant = generator.randrange(4)
        cancel_delay = (
            generator.uniform(0, 4) if generator.random() < 0.15 else float("inf")
        )
        if submission.min_worker_count > self.worker_count:
            cancel_delay = 3
        repeats_submission = generator.random() < 0.3
        job_id = self.submit_job(api, submission, jar_variant)
        if not job_id:
            return "refused"
        if submission.kind == "changed_input":
            # The length stays the same, so only the ETag shows the change.
            content = b"".join(format_input_lines()).swapcase()
            time.sleep(generator.uniform(0, 1))
            with contextlib.suppress(OSError):
                self.store.send_request("PUT", CHANGED_INPUT_PATH, body=content)
        state = self.follow_job(api, job_id, time.time() + cancel_delay)
        if repeats_submission:
            self.submit_job(api, submission, jar_variant)
        return state

    def run_client(self, client_index: int) -> None:
        """Run jobs one after the other. Some reuse an output path, or compete for one."""
        apis = [self.create_api_client(), self.create_api_client()]
        job_index, previous_uri, previous_state = 0, "", ""
        while self.accepts_new_jobs:
            key = f"client{client_index}-job{job_index}"
            generator = random.Random(f"{self.seed}-{key}")
            submission = self.choose_submission(generator, key)
            job_index += 1
            if self.configuration.has_user_faults and generator.random() < 0.2:
                self.run_job_and_move_output(apis[0], generator, submission)
                continue
            reuse_probability = 0.1 if previous_state == "completed" else 0.7
            if generator.random() < reuse_probability and previous_uri:
                submission.output_uri = previous_uri
            submissions = [submission]
            has_nested_outputs = self.configuration.has_nested_outputs
            if generator.random() < (0.6 if has_nested_outputs else 0.2):
                submissions.append(self.choose_submission(generator, f"{key}-rival"))
                submissions[1].output_uri = submission.output_uri
                if has_nested_outputs:
                    uri = submission.output_uri.split(OUTER_SUFFIX)[0] + OUTER_SUFFIX
                    outer, inner = generator.sample(submissions, 2)
                    outer.output_uri, inner.output_uri = uri, f"{uri}/{INNER_NAME}"
            generators = [random.Random(generator.random()) for _ in submissions]
            with ThreadPoolExecutor() as executor:
                states = list(executor.map(self.run_job, apis, generators, submissions))
            previous_state = "completed" if "completed" in states else states[0]
            previous_uri = "" if previous_state == "refused" else submission.output_uri

    def run_job_and_move_output(
        self, api: ApiClient, generator: random.Random, submission: Submission
    ) -> None:
        submission.output_uri = f"s3://output/{submission.key}"
        if self.run_job(api, generator, submission) == "completed":
            output = self.record_output(submission.output_uri)
            if output and output.job_id and self.accepts_new_jobs:
                self.output_mover.start_move(output)

    def run_job_on_all_workers(self, key: str, kind: str, delay_millis: int) -> None:
        api = self.create_api_client()
        submission = Submission(
            key,
            kind,
            f"s3://output/{key}",
            "adaptive",
            self.worker_count,
            delay_millis,
            time.time(),
        )
        if job_id := self.submit_job(api, submission):
            self.follow_job(api, job_id)

    def run_fault_free_jobs(self) -> None:
        """Run jobs on the idle cluster, where the jobs of a group overlap and are divided."""
        groups = list(self.configuration.fault_free_groups)
        random.Random(self.seed).shuffle(groups)
        for index, (kinds, delay_millis) in enumerate(
            groups[:MAX_FAULT_FREE_GROUP_COUNT]
        ):
            if self.is_expired():
                return
            self.start_fault_free_period()
            keys = [f"{FAULT_FREE_KEY_PREFIX}{index}-{kind}" for kind in kinds]
            with ThreadPoolExecutor() as executor:
                list(
                    executor.map(
                        self.run_job_on_all_workers, keys, kinds, repeat(delay_millis)
                    )
                )

    def run_reader(self, address: str) -> None:
        """List the jobs at one coordinator, so that a former leader gets requests too."""
        api = self.create_api_client()
        while self.accepts_new_jobs:
            self.poll_coordinator(api, address)
            time.sleep(0.25)

    def poll_coordinator(self, api: ApiClient, address: str) -> None:
        api.send_request(address, "list", "GET /v1/jobs")

    def run_load(self, inject_faults: Callable[[], None]) -> None:
        """Run the clients during `inject_faults` and the fault-free period after it."""
        with ThreadPoolExecutor(16) as executor:
            futures = [
                executor.submit(self.run_client, index)
                for index in range(self.configuration.client_count)
            ]
            futures += [
                executor.submit(self.run_reader, address)
                for address in self.deployment.coordinator_addresses
            ]
            try:
                inject_faults()
            finally:
                self.start_fault_free_period()
            self.run_job_on_all_workers("last", "ordered", 10)
            for future in futures:
                future.result()
        self.run_fault_free_jobs()
        self.record_final_state()

    def run_baseline(self) -> dict[str, dict[str, str]]:
        """Run deterministic jobs without faults. Return their digests."""
        api = self.create_api_client()
        expected_files = {}
        for kind in list_baseline_kinds(self.configuration):
            self.start_fault_free_period()
            submission = Submission(
                kind, kind, f"s3://output/{kind}", "lineage", 1, 0, time.time()
            )
            job_id = self.submit_job(api, submission)
            state = job_id and self.follow_job(api, job_id)
            output = self.record_output(submission.output_uri)
            if state != "completed" or not output or output.errors:
                raise RuntimeError(
                    f"the failure-free run of kind={kind} has state={state!r} and output={output}"
                )
            _, report = api.retry_call(
                self.is_expired, "get", f"GET /v1/jobs/{job_id}", kind
            )
            if report.get("split_count") and not self.configuration.large_job_kind:
                raise RuntimeError(f"the failure-free run of kind={kind} was divided")
            expected_files[kind] = output.files
        return expected_files

    def list_temporary_objects(self, outputs: list[OutputRead]) -> list[str]:
        published = {
            f"{output.uri.removeprefix('s3://')}/{name}"
            for output in outputs
            for name in [MANIFEST_NAME, *output.objects]
        }
        paths = self.store.list_objects("cluster/state/checkpoints/")
        paths += [
            path
            for path in self.store.list_objects("output/")
            if path not in published and not path.startswith(EXPORT_PREFIX)
        ]
        if directory := self.deployment.output_directory:
            with contextlib.suppress(FileNotFoundError):
                paths += [name for name in list_files(directory) if "/." in f"/{name}"]
        return paths

    def read_file_times(self) -> dict[str, float]:
        """Return the last status change of each file, by its name in `list_temporary_objects`."""
        file_times = {}
        for prefix, directory in (
            ("", self.deployment.output_directory),
            (f"{STORE_PATH}/", self.deployment.store_directory),
        ):
            for name, path in (list_files(directory) if directory else {}).items():
                with contextlib.suppress(FileNotFoundError):
                    file_times[prefix + name] = path.stat().st_ctime
        return file_times

    def has_cache_uploads(self) -> bool:
        return any(
            path.startswith(CACHE_PREFIX)
            for path in self.store.list_unfinished_uploads()
        )

    def is_store_clean(self, outputs: list[OutputRead]) -> bool:
        return not (
            self.store.list_unfinished_uploads() or self.list_temporary_objects(outputs)
        )

    def download_output(self, output: OutputRead) -> None:
        """Record what `spotline get` makes of an output."""
        download = OutputRead(
            output.uri, time.time(), 0, output.job_id, objects=output.objects
        )
        with tempfile.TemporaryDirectory() as directory:
            result = subprocess.run(
                [
                    self.workload.launcher,
                    "get",
                    output.uri,
                    f"{directory}/output",
                    f"--coordinators={','.join(self.deployment.coordinator_addresses)}",
                    f"--credentials={self.workload.credentials}",
                ],
                env=self.workload.create_environment(self.deployment.store_address),
                capture_output=True,
                text=True,
                check=False,
            )
            for name, path in list_files(Path(directory, "output")).items():
                if name == MANIFEST_NAME:
                    manifest = json.loads(path.read_bytes())
                    download.failed_branches = list_failed_branches(manifest)
                else:
                    download.files[name] = hashlib.sha256(path.read_bytes()).hexdigest()
        if result.returncode != 0:
            download.errors.append(f"spotline get failed: {result.stderr}")
        download.end = time.time()
        self.recorder.record_event(download)

    def record_final_state(self) -> None:
        api = self.create_api_client()
        # After a job has used up the fault-free period, the audit must still find the leader.
        self.deadline = max(self.deadline, time.time() + AUDIT_TIMEOUT_SECONDS)
        reports: list[Json] = []
        job_logs = {}
        for job in api.retry_call(self.is_expired, "list", "GET /v1/jobs")[1].get(
            "jobs", []
        ):
            route = f"GET /v1/jobs/{job['job_id']}"
            reports += api.retry_call(self.is_expired, "get", route, job["name"])[
                0
            ].reports
            entries = api.retry_call(self.is_expired, "logs", f"{route}/logs")[1].get(
                "entries", []
            )
            job_logs[job["name"]] = [
                f"{entry['epoch_seconds']:.3f} {entry['message']}" for entry in entries
            ]
            self.submissions_by_job_id[job["job_id"]] = self.submissions[job["name"]]
        self.output_mover.finish_moves()
        moved_uris = self.output_mover.outputs_by_uri.keys()
        for uri in moved_uris:
            output = self.output_reader.read_output(get_target_uri(uri), self.get_kind)
            self.recorder.record_event(replace(output, uri=uri))
        uris = sorted(
            {submission.output_uri for submission in self.submissions.values()}
            - moved_uris
        )
        outputs = [self.output_reader.read_output(uri, self.get_kind) for uri in uris]
        for output in outputs:
            self.recorder.record_event(output)
        if published := [
            output
            for output in outputs
            if output.job_id and output.uri.startswith("s3:")
        ]:
            self.download_output(random.Random(self.seed).choice(published))
        wait_until(
            lambda: not self.find_cluster_errors(api),
            max(5, self.deadline - time.time()),
        )
        # The coordinator closes a connection that is idle during the following waits.
        cluster_errors = self.find_cluster_errors(api)
        wait_until(lambda: not self.has_cache_uploads(), COLLECTION_TIMEOUT_SECONDS)
        wait_until(lambda: self.is_store_clean(outputs), CLEANUP_TIMEOUT_SECONDS)
        has_commands = bool(self.configuration.slow_job_kinds)
        if has_commands:
            wait_until(lambda: not count_hanging_commands(), CLEANUP_TIMEOUT_SECONDS)
        self.recorder.record_event(
            FinalState(
                time.time(),
                reports,
                job_logs,
                cluster_errors,
                self.list_temporary_objects(outputs),
                self.store.list_unfinished_uploads(),
                count_hanging_commands() if has_commands else 0,
                self.read_file_times(),
            )
        )
        for path in self.store.list_objects("cluster/state/decisions/"):
            # A killed writer can leave a hidden temporary file in a directory.
            if self.deployment.store_directory and "/." in path:
                continue
            content = self.store.read_object(path) or b""
            self.recorder.record_event(
                decode_decision(int(path.rsplit("/", 1)[1]), content)
            )
        if self.deployment.store_directory:
            self.record_file_writes(self.deployment.store_directory)

    def record_file_writes(self, store_directory: Path) -> None:
        """A file became visible between its modification and its last status change."""
        for name, path in list_files(store_directory).items():
            if not path.name.startswith("."):
                with contextlib.suppress(FileNotFoundError):
                    status = path.stat()
                    end = status.st_ctime + FILE_TIME_TOLERANCE_SECONDS
                    self.recorder.record_event(
                        StoreRequest(
                            "PUT_OBJECT",
                            f"{STORE_PATH}/{name}",
                            status.st_mtime,
                            end,
                            200,
                        )
                    )
