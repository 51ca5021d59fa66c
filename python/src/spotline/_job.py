"""Submitted jobs."""

import dataclasses
import math
import os
import time
import uuid
from typing import Any, Literal, TypedDict

from spotline._connection import READ_TIMEOUT_SECONDS, LeaderConnection
from spotline._errors import (
    ClusterUnavailableError,
    JobError,
    RequestError,
    SpotlineError,
)
from spotline._job_tracker import JobTracker, cancel_job, get_report
from spotline._progress import ProgressBar

_MIN_POLL_SECONDS = 0.5
# A report grows with its stages.
_POLL_SECONDS_PER_STAGE = 0.002
_PLANNING_RETRY_DELAY_SECONDS = 0.2
# The leader lists a submission's input before it replies.
_SUBMISSION_READ_TIMEOUT_SECONDS = 30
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
        return _create_status(get_report(self._client.connection, self.job_id))

    def wait(self, timeout_seconds: float | None = None) -> JobStatus:
        """Returns once the job has completed, and raises JobError if it ends otherwise.

        It waits through an outage of the store. The job runs on after a TimeoutError or a
        ClusterUnavailableError. Ctrl-C cancels it, unless it is detached.
        """
        return _create_status(self._client.wait_for_job(self.job_id, timeout_seconds))

    def cancel(self) -> JobStatus:
        """Has no effect if the job has ended or its commit is decided."""
        return _create_status(cancel_job(self._client.connection, self.job_id))


class JobClient:
    """Submits jobs and waits for them."""

    def __init__(
        self,
        connection: LeaderConnection,
        shows_progress: bool | None,
        *,
        is_cluster_temporary: bool,
    ) -> None:
        self.connection = connection
        self.is_cluster_temporary = is_cluster_temporary
        # A temporary cluster ends with the process.
        self.tracker = JobTracker(connection, handles_sigterm=not is_cluster_temporary)
        self._shows_progress = shows_progress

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
        submission_id = uuid.uuid4().hex
        try:
            if not is_detached:
                self.tracker.add_submission(submission_id, has_result=has_result)
            job_id = self._send_submission(submission_id, request)
            self.tracker.resolve_submission(submission_id, job_id)
            return Job(self, job_id)
        except BaseException as error:
            if not isinstance(error, Exception):
                self.tracker.release_submission(submission_id)
            raise

    def _send_submission(self, submission_id: str, request: dict[str, Any]) -> str:
        """Returns the job's id. An Exception has a note unless the submission has left no job."""
        path = f"/v1/jobs?submission_id={submission_id}"
        try:
            return str(self._await_planning(path, request)["job_id"])
        except Exception as error:
            # Even a refusal can be that of a repetition, whose first request is still running.
            try:
                job_id = self.tracker.withdraw_submission(submission_id)
            except SpotlineError:
                if isinstance(error, RequestError) and error.code != "internal_error":
                    self.tracker.resolve_submission(submission_id, None)
                else:
                    error.add_note(
                        "The submission may have created a job. Closing the session cancels it,"
                        " unless it is detached."
                    )
                raise error from None
            if job_id is None:
                raise
        # The reply confirms that the job is in the decision log.
        with self.tracker.guard_job(job_id):
            return str(
                self._await_planning(path, request, waits_for_store=True)["job_id"]
            )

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

    def _await_planning(
        self, path: str, request: dict[str, Any], *, waits_for_store: bool = False
    ) -> dict[str, Any]:
        with ProgressBar(self._shows_progress) as progress_bar:
            while True:
                try:
                    return self.connection.request_json(
                        "POST",
                        path,
                        request,
                        read_timeout_seconds=_SUBMISSION_READ_TIMEOUT_SECONDS,
                        waits_for_store=waits_for_store,
                    )
                except RequestError as error:
                    if error.code != "planning":
                        raise
                    progress_bar.show_message(error.message)
                time.sleep(_PLANNING_RETRY_DELAY_SECONDS)

    def wait_for_job(
        self, job_id: str, timeout_seconds: float | None
    ) -> dict[str, Any]:
        with self.tracker.guard_job(job_id):
            report = self._poll_job(job_id, timeout_seconds)
        self.tracker.record_job_end(job_id)
        if report["state"] != "completed":
            error = JobError(report)
            if stack_trace := report.get("failure", {}).get("stack_trace"):
                error.add_note(stack_trace)
            raise error
        return report

    def _poll_job(self, job_id: str, timeout_seconds: float | None) -> dict[str, Any]:
        """Returns the final report."""
        deadline = (
            math.inf if timeout_seconds is None else time.monotonic() + timeout_seconds
        )
        request_deadline = deadline + READ_TIMEOUT_SECONDS
        report: dict[str, Any] = {"state": "unknown", "stages": []}
        with ProgressBar(self._shows_progress) as progress_bar:
            while True:
                poll_seconds = max(
                    _MIN_POLL_SECONDS, _POLL_SECONDS_PER_STAGE * len(report["stages"])
                )
                try:
                    report = get_report(
                        self.connection,
                        job_id,
                        min(poll_seconds, max(0, deadline - time.monotonic())),
                        request_deadline,
                        waits_for_store=True,
                    )
                except ClusterUnavailableError as error:
                    if time.monotonic() < request_deadline:
                        raise
                    raise TimeoutError(
                        f"job {job_id} was last {report['state']}, and no leader has replied"
                        f" within timeout_seconds={timeout_seconds}"
                    ) from error
                progress_bar.show_report(report)
                if report["state"] in _TERMINAL_STATES:
                    return report
                if time.monotonic() >= deadline:
                    raise TimeoutError(
                        f"job {job_id} is {report['state']} after timeout_seconds={timeout_seconds}"
                    )
