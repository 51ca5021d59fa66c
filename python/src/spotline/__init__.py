"""Runs SQL, Python functions and Java jobs on a Spotline cluster."""

from spotline._errors import (
    ClusterUnavailableError,
    JobError,
    RequestError,
    SpotlineError,
)

__all__ = [
    "ClusterUnavailableError",
    "JobError",
    "RequestError",
    "SpotlineError",
]
