"""Submitted jobs."""

import dataclasses
import math
import os
import time
import uuid
import warnings
from typing import Any, Literal, TypedDict

from spotline._connection import READ_TIMEOUT_SECONDS, LeaderConnection
from spotline._errors import JobError, RequestError, SpotlineError
from spotline._progress import ProgressBar

_POLL_SECONDS = 0.5
_PLANNING_RETRY_DELAY_SECONDS = 0.2
# The leader lists a submission's input before it replies.
_SUBMISSION_READ_TIMEOUT_SECONDS = 30
# After Ctrl-C, an unreachable cluster must not keep the program alive for long.
_CLEANUP_TIMEOUT_SECONDS = 10
_TERMINAL_STATES = ("completed", "failed", "cancelled")

JobState = Literal[
    "running", "stalled", "committing", "completed", "failed", "cancelled"
]


class JobOptions(TypedDict, total=False):
    """The keyword arguments of a submission. Most are fields of the REST API's JobOptions."""

    name: str
    # A repeated submission with this key returns the same job.
    idempotency_key: str
    # The job outlives Ctrl-C and the session, unless the cluster is temporary.
    detach: bool
    verify_determinism: bool
    planning_timeout_seconds: float
    policy: str
    min_worker_count: int
    priority: int
    deadline_seconds: float
    max_bill_ratio: float
    idle_timeout_seconds: float
    record_timeout_seconds: float
    max_failed_branch_count: int
    retention_seconds: float
    retains_completed: bool
    resumed_job_id: str
    rerun_stages: list[str]
    cache_name: str
    cache_ttl_seconds: float
    max_cache_bytes: int


_REQUEST_FIELDS = (
    "name",
    "idempotency_key",
    "verify_determinism",
    "planning_timeout_seconds",
)


@dataclasses.dataclass(frozen=True)
class JobStatus:
    """A job at one moment. `report` is the REST API's JobReport."""

    job_id: str
    state: JobState
    output_uri: str
    wall_seconds: float
    report: dict[str, Any] = dataclasses.field(repr=False)


def _create_status(report: dict[str, Any]) -> JobStatus:
    return JobStatus(
        report["job_id"],
        report["state"],
        report["output_uri"],
        report["wall_seconds"],
        report,
    )


class Job:
    """A job on the cluster. `Session.submit` and `Session.get_job` create it."""

    def __init__(self, client: "JobClient", job_id: str) -> None:
        self._client = client
        self.job_id = job_id

    def __repr__(self) -> str:
        return f"Job({self.job_id!r})"

    def get_status(self) -> JobStatus:
        return _create_status(self._client.get_report(self.job_id))

    def wait(self, timeout_seconds: float | None = None) -> JobStatus:
        """Returns once the job has completed, and raises JobError if it ends otherwise.

        The job runs on after a TimeoutError. Ctrl-C cancels it, unless it is detached.
        """
        return _create_status(self._client.wait_for_job(self.job_id, timeout_seconds))

    def cancel(self) -> JobStatus:
        """Has no effect if the job has ended or its commit is decided."""
        return _create_status(self._client.cancel_job(self.job_id))


class JobClient:
    """Submits jobs, and tracks those that must not outlive the session."""

    def __init__(
        self,
        connection: LeaderConnection,
        shows_progress: bool | None,
        *,
        is_cluster_temporary: bool,
    ) -> None:
        self.connection = connection
        self.is_cluster_temporary = is_cluster_temporary
        self._shows_progress = shows_progress
        self._tracked_jobs_by_pid: dict[int, dict[str, bool]] = {}

    @property
    def _has_result_by_job_id(self) -> dict[str, bool]:
        """Whether each job of this process is a SELECT, whose result stays until it is deleted.

        A forked child must not end its parent's jobs.
        """
        return self._tracked_jobs_by_pid.setdefault(os.getpid(), {})

    def submit_job(
        self, request: dict[str, Any], options: JobOptions, *, has_result: bool = False
    ) -> Job:
        if unknown_names := sorted(options.keys() - JobOptions.__optional_keys__):
            raise TypeError(f"unknown job options: {', '.join(unknown_names)}")
        job_options: dict[str, Any] = dict(options)
        is_detached = job_options.pop("detach", False)
        request = {
            **self._complete_request(request),
            **{
                name: job_options.pop(name)
                for name in _REQUEST_FIELDS
                if name in options
            },
            "options": job_options,
        }
        try:
            job_id = self._await_planning("/v1/jobs", request)["job_id"]
            if not is_detached:
                self._has_result_by_job_id[job_id] = has_result
            return Job(self, job_id)
        except BaseException as error:
            if not is_detached and not isinstance(error, Exception):
                self._release_submission(request, has_result)
            raise

    def explain_query(self, request: dict[str, Any]) -> str:
        return str(
            self._await_planning("/v1/explain", self._complete_request(request))["plan"]
        )

    def _complete_request(self, request: dict[str, Any]) -> dict[str, Any]:
        return {
            "idempotency_key": str(uuid.uuid4()),
            # Other workers need not see this directory, and a repeated submission must not differ.
            "working_directory": os.getcwd() if self.is_cluster_temporary else "",
            **request,
        }

    def _await_planning(self, path: str, request: dict[str, Any]) -> dict[str, Any]:
        with ProgressBar(self._shows_progress) as progress_bar:
            while True:
                try:
                    return self.connection.request_json(
                        "POST",
                        path,
                        request,
                        read_timeout_seconds=_SUBMISSION_READ_TIMEOUT_SECONDS,
                    )
                except RequestError as error:
                    if error.code != "planning":
                        raise
                    progress_bar.show_message(error.message)
                time.sleep(_PLANNING_RETRY_DELAY_SECONDS)

    def get_report(
        self,
        job_id: str,
        wait_seconds: float = 0,
        retry_timeout_seconds: float | None = None,
    ) -> dict[str, Any]:
        return self.connection.request_json(
            "GET",
            f"/v1/jobs/{job_id}?wait_seconds={wait_seconds:.3f}",
            read_timeout_seconds=wait_seconds + READ_TIMEOUT_SECONDS,
            retry_timeout_seconds=retry_timeout_seconds,
        )

    def wait_for_job(
        self, job_id: str, timeout_seconds: float | None
    ) -> dict[str, Any]:
        deadline = (
            math.inf if timeout_seconds is None else time.monotonic() + timeout_seconds
        )
        try:
            with ProgressBar(self._shows_progress) as progress_bar:
                while True:
                    remaining_seconds = max(0, deadline - time.monotonic())
                    report = self.get_report(
                        job_id, min(_POLL_SECONDS, remaining_seconds)
                    )
                    progress_bar.show_report(report)
                    if report["state"] in _TERMINAL_STATES:
                        break
                    if time.monotonic() >= deadline:
                        raise TimeoutError(
                            f"job {job_id} is {report['state']} after timeout_seconds={timeout_seconds}"
                        )
        except KeyboardInterrupt:
            self.release_job(job_id)
            raise
        if not self._has_result_by_job_id.get(job_id):
            self._has_result_by_job_id.pop(job_id, None)
        if report["state"] != "completed":
            error = JobError(report)
            if stack_trace := report.get("failure", {}).get("stack_trace"):
                error.add_note(stack_trace)
            raise error
        return report

    def cancel_job(
        self, job_id: str, retry_timeout_seconds: float | None = None
    ) -> dict[str, Any]:
        try:
            return self.connection.request_json(
                "POST",
                f"/v1/jobs/{job_id}/cancel",
                retry_timeout_seconds=retry_timeout_seconds,
            )
        except RequestError as error:
            if error.code != "not_cancellable":
                raise
        # A job whose commit is decided is about to end.
        return self.get_report(job_id, _CLEANUP_TIMEOUT_SECONDS, retry_timeout_seconds)

    def release_job(self, job_id: str) -> None:
        """Cancels a tracked job and deletes its result. A failure is only a warning."""
        has_result = self._has_result_by_job_id.get(job_id)
        if has_result is None:
            return
        try:
            self.cancel_job(job_id, _CLEANUP_TIMEOUT_SECONDS)
            if has_result:
                self.connection.request_json(
                    "DELETE",
                    f"/v1/jobs/{job_id}/result",
                    retry_timeout_seconds=_CLEANUP_TIMEOUT_SECONDS,
                )
        except SpotlineError as error:
            warnings.warn(
                f"job {job_id} may still run or keep its result: {error}", stacklevel=2
            )
        else:
            self._has_result_by_job_id.pop(job_id, None)

    def release_jobs(self) -> None:
        for job_id in list(self._has_result_by_job_id):
            self.release_job(job_id)
        self._has_result_by_job_id.clear()

    def _release_submission(self, request: dict[str, Any], has_result: bool) -> None:
        """An interrupted request may have created a job, whose id only a repetition returns."""
        try:
            report = self.connection.request_json(
                "POST",
                "/v1/jobs",
                request,
                read_timeout_seconds=_CLEANUP_TIMEOUT_SECONDS,
                retry_timeout_seconds=_CLEANUP_TIMEOUT_SECONDS,
            )
        except RequestError:
            # It is refused or still being planned, and only a further request would create a job.
            return
        except SpotlineError as error:
            warnings.warn(f"the interrupted submission may run: {error}", stacklevel=2)
            return
        self._has_result_by_job_id[report["job_id"]] = has_result
        self.release_job(report["job_id"])
