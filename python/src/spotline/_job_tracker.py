"""Ends the jobs and submissions that must not outlive their session."""

import contextlib
import dataclasses
import math
import os
import time
import warnings
from collections.abc import Iterator
from typing import Any

from spotline import _termination
from spotline._connection import READ_TIMEOUT_SECONDS, LeaderConnection
from spotline._errors import RequestError, SpotlineError

# After Ctrl-C, an unreachable cluster must not keep the program alive for long.
_CLEANUP_TIMEOUT_SECONDS = 15
_COMMIT_WAIT_SECONDS = 10


def get_report(
    connection: LeaderConnection,
    job_id: str,
    wait_seconds: float = 0,
    deadline: float = math.inf,
    *,
    waits_for_store: bool = False,
) -> dict[str, Any]:
    return connection.request_json(
        "GET",
        f"/v1/jobs/{job_id}?wait_seconds={wait_seconds:.3f}",
        read_timeout_seconds=wait_seconds + READ_TIMEOUT_SECONDS,
        deadline=deadline,
        waits_for_store=waits_for_store,
    )


def cancel_job(
    connection: LeaderConnection, job_id: str, deadline: float = math.inf
) -> dict[str, Any]:
    try:
        return connection.request_json(
            "POST", f"/v1/jobs/{job_id}/cancel", deadline=deadline
        )
    except RequestError as error:
        if error.code != "not_cancellable":
            raise
    # A job whose commit is decided is about to end.
    return get_report(
        connection, job_id, _COMMIT_WAIT_SECONDS, deadline + _COMMIT_WAIT_SECONDS
    )


def _compute_cleanup_deadline() -> float:
    return time.monotonic() + _CLEANUP_TIMEOUT_SECONDS


@dataclasses.dataclass
class _TrackedJobs:
    """What one process must end. Each value tells whether it is a SELECT, which has a result."""

    by_job_id: dict[str, bool] = dataclasses.field(default_factory=dict)
    # The submissions that can have created a job whose id is unknown, or still can.
    by_submission_id: dict[str, bool] = dataclasses.field(default_factory=dict)


class JobTracker:
    """A failure to release a job or a submission is a warning."""

    def __init__(self, connection: LeaderConnection, *, handles_sigterm: bool) -> None:
        self._connection = connection
        self._handles_sigterm = handles_sigterm
        self._is_closed = False
        self._tracked_jobs_by_pid: dict[int, _TrackedJobs] = {}

    @property
    def _tracked(self) -> _TrackedJobs:
        """A forked child must not end its parent's jobs."""
        return self._tracked_jobs_by_pid.setdefault(os.getpid(), _TrackedJobs())

    def _update_termination_handler(self) -> None:
        if self._handles_sigterm and (
            self._tracked.by_job_id or self._tracked.by_submission_id
        ):
            _termination.add_cleanup(self.release_jobs)
        else:
            _termination.remove_cleanup(self.release_jobs)

    def add_submission(self, submission_id: str, *, has_result: bool) -> None:
        self._tracked.by_submission_id[submission_id] = has_result
        if self._is_closed:
            self.resolve_submission(submission_id, None)
            raise SpotlineError("the session is closed")
        self._update_termination_handler()

    def resolve_submission(self, submission_id: str, job_id: str | None) -> None:
        """Tracks the job in place of its submission, unless that is detached."""
        has_result = self._tracked.by_submission_id.get(submission_id)
        if job_id and has_result is not None:
            self._tracked.by_job_id[job_id] = has_result
        self._tracked.by_submission_id.pop(submission_id, None)
        self._update_termination_handler()

    def withdraw_submission(self, submission_id: str) -> str | None:
        """Returns the id of the submission's job, if any. It creates none afterwards."""
        jobs = self._connection.request_json(
            "POST",
            f"/v1/submissions/{submission_id}/withdraw",
            deadline=_compute_cleanup_deadline(),
        )["jobs"]
        job_id = str(jobs[0]["job_id"]) if jobs else None
        self.resolve_submission(submission_id, job_id)
        return job_id

    @contextlib.contextmanager
    def guard_job(self, job_id: str) -> Iterator[None]:
        """Releases the job after Ctrl-C. An exception has a note if the job can commit."""
        try:
            yield
        except SpotlineError as error:
            error.add_note(f"Job {job_id} can still commit, unless it is cancelled.")
            raise
        except KeyboardInterrupt as interrupt:
            if self.release_job(job_id) in ("committing", "completed"):
                interrupt.add_note(f"It was too late to cancel job {job_id}.")
            raise

    def record_job_end(self, job_id: str) -> None:
        if not self._tracked.by_job_id.get(job_id):
            self._remove_job(job_id)

    def _remove_job(self, job_id: str) -> None:
        self._tracked.by_job_id.pop(job_id, None)
        self._update_termination_handler()

    def release_job(self, job_id: str) -> str | None:
        """Cancels a tracked job, deletes its result and returns its state."""
        has_result = self._tracked.by_job_id.get(job_id)
        if has_result is None:
            return None
        try:
            report = cancel_job(self._connection, job_id, _compute_cleanup_deadline())
            if has_result:
                self._connection.request_json(
                    "DELETE",
                    f"/v1/jobs/{job_id}/result",
                    deadline=_compute_cleanup_deadline(),
                )
        except SpotlineError as error:
            warnings.warn(
                f"job {job_id} may still run or keep its result: {error}", stacklevel=2
            )
            return None
        self._remove_job(job_id)
        return str(report["state"])

    def release_submission(self, submission_id: str) -> None:
        """Withdraws a tracked submission, and releases its job."""
        if submission_id not in self._tracked.by_submission_id:
            return
        try:
            job_id = self.withdraw_submission(submission_id)
        except SpotlineError as error:
            warnings.warn(
                f"a submission may have created a job that still runs: {error}",
                stacklevel=2,
            )
            return
        if job_id:
            self.release_job(job_id)

    def release_jobs(self) -> None:
        """Also ends the submissions that other threads are waiting for."""
        tracked = self._tracked
        for submission_id in list(tracked.by_submission_id):
            self.release_submission(submission_id)
        for job_id in list(tracked.by_job_id):
            self.release_job(job_id)
        tracked.by_submission_id.clear()
        tracked.by_job_id.clear()
        self._update_termination_handler()

    def close(self) -> None:
        self._is_closed = True
        self.release_jobs()
