"""The package's exceptions."""

from typing import Any


class SpotlineError(Exception):
    """The base class of the package's exceptions."""


class ClusterUnavailableError(SpotlineError):
    """No coordinator served a request in time, or a temporary cluster did not start."""


class RequestError(SpotlineError):
    """The leader refused a request. `code` is the REST API's, such as `invalid_query`."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.message} ({self.code})"


class JobError(SpotlineError):
    """A job failed or was cancelled. `report` is its JobReport of the REST API."""

    def __init__(self, report: dict[str, Any]) -> None:
        super().__init__(report)
        self.report = report

    def __str__(self) -> str:
        job = f"job {self.report['job_id']} ({self.report['name']})"
        if self.report["state"] == "cancelled":
            return f"{job} was cancelled"
        failure = self.report["failure"]
        details = [
            f"{field}: {failure[field]}"
            for field in ("stage_name", "operator_name", "branch_name", "input")
            if failure[field]
        ]
        return "\n".join([f"{job} failed: {failure['message']}", *details])
