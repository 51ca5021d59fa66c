"""Submitted jobs."""

import contextlib
import dataclasses
import math
import os
import time
import uuid
import warnings
from collections.abc import Iterator
from typing import Any, Literal, TypedDict

from spotline import _termination
from spotline._connection import READ_TIMEOUT_SECONDS, LeaderConnection
from spotline._errors import (
    ClusterUnavailableError,
    JobError,
    RequestError,
    SpotlineError,
)
from spotline._progress import ProgressBar

_MIN_POLL_SECONDS = 0.5
# A report grows with its stages.
_POLL_SECONDS_PER_STAGE = 0.002
_PLANNING_RETRY_DELAY_SECONDS = 0.2
# The leader lists a submission's input before it replies.
_SUBMISSION_READ_TIMEOUT_SECONDS = 30
# After Ctrl-C, an unreachable cluster must not keep the program alive for long.
_CLEANUP_TIMEOUT_SECONDS = 15
_COMMIT_WAIT_SECONDS = 10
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

        It waits through an outage of the store. The job runs on after a TimeoutError or a
        ClusterUnavailableError. Ctrl-C cancels it, unless it is detached.
        """
        return _create_status(self._client.wait_for_job(self.job_id, timeout_seconds))

    def cancel(self) -> JobStatus:
        """Has no effect if the job has ended or its commit is decided."""
        return _create_status(self._client.cancel_job(self.job_id))


@dataclasses.dataclass
class _TrackedJobs:
    """What one process must end. Each value tells whether it is a SELECT, which has a result."""

    by_job_id: dict[str, bool] = dataclasses.field(default_factory=dict)
    # The submissions that can have created a job whose id is unknown, or still can.
    by_submission_id: dict[str, bool] = dataclasses.field(default_factory=dict)


def _compute_cleanup_deadline() -> float:
    return time.monotonic() + _CLEANUP_TIMEOUT_SECONDS


@contextlib.contextmanager
def _name_job_in_errors(job_id: str) -> Iterator[None]:
    try:
        yield
    except SpotlineError as error:
        error.add_note(f"Job {job_id} can still commit, unless it is cancelled.")
        raise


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
        self._is_closed = False
        self._tracked_jobs_by_pid: dict[int, _TrackedJobs] = {}

    @property
    def _tracked(self) -> _TrackedJobs:
        """A forked child must not end its parent's jobs."""
        return self._tracked_jobs_by_pid.setdefault(os.getpid(), _TrackedJobs())

    def _update_termination_handler(self) -> None:
        # A temporary cluster ends with the process.
        if not self.is_cluster_temporary and (
            self._tracked.by_job_id or self._tracked.by_submission_id
        ):
            _termination.add_cleanup(self.release_jobs)
        else:
            _termination.remove_cleanup(self.release_jobs)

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
                self._tracked.by_submission_id[submission_id] = has_result
                self._update_termination_handler()
            if self._is_closed:
                self._tracked.by_submission_id.pop(submission_id, None)
                raise SpotlineError("the session is closed")
            job_id = self._send_submission(submission_id, request)
            self._track_job(submission_id, job_id)
            return Job(self, job_id)
        except BaseException as error:
            if not isinstance(error, Exception):
                self._release_submission(submission_id)
            raise
        finally:
            self._update_termination_handler()

    def _send_submission(self, submission_id: str, request: dict[str, Any]) -> str:
        """Returns the job's id. An Exception has a note unless the submission has left no job."""
        path = f"/v1/jobs?submission_id={submission_id}"
        try:
            return str(self._await_planning(path, request)["job_id"])
        except Exception as error:
            # Even a refusal can be that of a repetition, whose first request is still running.
            try:
                job_id = self._withdraw_submission(submission_id)
            except SpotlineError:
                if isinstance(error, RequestError) and error.code != "internal_error":
                    self._track_job(submission_id, None)
                else:
                    error.add_note(
                        "The submission may have created a job. Closing the session cancels it,"
                        " unless it is detached."
                    )
                raise error from None
            if job_id is None:
                raise
        # The reply confirms that the job is in the decision log.
        with _name_job_in_errors(job_id):
            return str(
                self._await_planning(path, request, waits_for_store=True)["job_id"]
            )

    def _withdraw_submission(self, submission_id: str) -> str | None:
        """Returns the id of the submission's job, if any. It creates none afterwards."""
        jobs = self.connection.request_json(
            "POST",
            f"/v1/submissions/{submission_id}/withdraw",
            deadline=_compute_cleanup_deadline(),
        )["jobs"]
        job_id = str(jobs[0]["job_id"]) if jobs else None
        self._track_job(submission_id, job_id)
        return job_id

    def _track_job(self, submission_id: str, job_id: str | None) -> None:
        has_result = self._tracked.by_submission_id.get(submission_id)
        if job_id and has_result is not None:
            self._tracked.by_job_id[job_id] = has_result
        self._tracked.by_submission_id.pop(submission_id, None)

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

    def get_report(
        self,
        job_id: str,
        wait_seconds: float = 0,
        deadline: float = math.inf,
        *,
        waits_for_store: bool = False,
    ) -> dict[str, Any]:
        return self.connection.request_json(
            "GET",
            f"/v1/jobs/{job_id}?wait_seconds={wait_seconds:.3f}",
            read_timeout_seconds=wait_seconds + READ_TIMEOUT_SECONDS,
            deadline=deadline,
            waits_for_store=waits_for_store,
        )

    def wait_for_job(
        self, job_id: str, timeout_seconds: float | None
    ) -> dict[str, Any]:
        try:
            with _name_job_in_errors(job_id):
                report = self._poll_job(job_id, timeout_seconds)
        except KeyboardInterrupt as interrupt:
            if self.release_job(job_id) in ("committing", "completed"):
                interrupt.add_note(f"It was too late to cancel job {job_id}.")
            raise
        if not self._tracked.by_job_id.get(job_id):
            self._tracked.by_job_id.pop(job_id, None)
            self._update_termination_handler()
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
                    report = self.get_report(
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

    def cancel_job(self, job_id: str, deadline: float = math.inf) -> dict[str, Any]:
        try:
            return self.connection.request_json(
                "POST", f"/v1/jobs/{job_id}/cancel", deadline=deadline
            )
        except RequestError as error:
            if error.code != "not_cancellable":
                raise
        # A job whose commit is decided is about to end.
        return self.get_report(
            job_id, _COMMIT_WAIT_SECONDS, deadline + _COMMIT_WAIT_SECONDS
        )

    def release_job(self, job_id: str) -> JobState | None:
        """Cancels a tracked job, deletes its result and returns its state. A failure is a warning."""
        has_result = self._tracked.by_job_id.get(job_id)
        if has_result is None:
            return None
        try:
            state: JobState = self.cancel_job(job_id, _compute_cleanup_deadline())[
                "state"
            ]
            if has_result:
                self.connection.request_json(
                    "DELETE",
                    f"/v1/jobs/{job_id}/result",
                    deadline=_compute_cleanup_deadline(),
                )
        except SpotlineError as error:
            warnings.warn(
                f"job {job_id} may still run or keep its result: {error}", stacklevel=2
            )
            return None
        self._tracked.by_job_id.pop(job_id, None)
        self._update_termination_handler()
        return state

    def _release_submission(self, submission_id: str) -> None:
        """Withdraws a tracked submission, and releases its job. A failure is a warning."""
        if submission_id not in self._tracked.by_submission_id:
            return
        try:
            job_id = self._withdraw_submission(submission_id)
        except SpotlineError as error:
            warnings.warn(
                f"a submission may have created a job that still runs: {error}",
                stacklevel=2,
            )
            return
        if job_id:
            self.release_job(job_id)

    def close(self) -> None:
        self._is_closed = True
        self.release_jobs()

    def release_jobs(self) -> None:
        """Also ends the submissions that other threads are waiting for."""
        tracked = self._tracked
        for submission_id in list(tracked.by_submission_id):
            self._release_submission(submission_id)
        for job_id in list(tracked.by_job_id):
            self.release_job(job_id)
        tracked.by_submission_id.clear()
        tracked.by_job_id.clear()
        self._update_termination_handler()
