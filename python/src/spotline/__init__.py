"""Runs SQL, Python functions and Java jobs on a Spotline cluster. Start with `connect`."""

from spotline._batch_functions import BatchOptions
from spotline._errors import (
    ClusterUnavailableError,
    JobError,
    RequestError,
    SpotlineError,
)
from spotline._frame import Frame
from spotline._job import Job, JobOptions, JobState, JobStatus
from spotline._session import Session, connect

__all__ = [
    "BatchOptions",
    "ClusterUnavailableError",
    "Frame",
    "Job",
    "JobError",
    "JobOptions",
    "JobState",
    "JobStatus",
    "RequestError",
    "Session",
    "SpotlineError",
    "connect",
]
