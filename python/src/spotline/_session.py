"""Connections to a cluster."""

import atexit
import contextlib
import hashlib
import os
import re
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Self, Unpack

from spotline._connection import LeaderConnection
from spotline._errors import RequestError
from spotline._frame import Frame
from spotline._job import Job, JobClient, JobOptions
from spotline._query import Parameter, create_query
from spotline._temporary_cluster import TemporaryCluster

# The leader replies to an upload once the jar is in the store.
_UPLOAD_READ_TIMEOUT_SECONDS = 60


class Session:
    """Created by `connect`. Threads and forked processes can share it."""

    def __init__(self, client: JobClient, resources: contextlib.ExitStack) -> None:
        self._client = client
        self._resources = resources
        self._owner_pid = os.getpid()
        atexit.register(self.close)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Cancels the unfinished jobs that are not detached, and stops a temporary cluster."""
        atexit.unregister(self.close)
        if os.getpid() == self._owner_pid:
            self._resources.close()
        else:
            # A forked child ends its own jobs, and leaves the cluster to its parent.
            self._client.tracker.release_jobs()

    def sql(self, text: str, /, **values: Frame | Parameter) -> Frame:
        """Returns the SELECT in `text`, which any CREATE VIEW statements may precede.

        A Frame in `values` is the table of that name. Any other value is the parameter `$name`.
        """
        tables = {
            name: value._query
            for name, value in values.items()
            if isinstance(value, Frame)
        }
        parameters = {
            name: value for name, value in values.items() if name not in tables
        }
        return Frame(self._client, create_query(text, parameters, tables))

    def read_parquet(self, glob: str | os.PathLike[str]) -> Frame:
        return self.sql("SELECT * FROM read_parquet($glob)", glob=glob)

    def submit(
        self,
        jar: str | os.PathLike[str],
        class_name: str,
        arguments: Mapping[str, str] | None = None,
        *,
        output: str | os.PathLike[str],
        **options: Unpack[JobOptions],
    ) -> Job:
        """Uploads the local file `jar`, and returns once a worker has planned its job."""
        request = {
            "jar_sha256": self._upload_jar(jar),
            "class_name": class_name,
            "arguments": dict(arguments or {}),
            "output_uri": os.fspath(output),
        }
        try:
            return self._client.submit_job(request, options)
        except RequestError as error:
            if error.code != "bad_jar":
                raise
        # An idle cluster deletes its jars, also while a submission waits for a worker.
        self._upload_jar(jar)
        return self._client.submit_job(request, options)

    def get_job(self, job_id: str) -> Job:
        """Returns any job of the cluster, as a detached one unless this session submitted it."""
        if not re.fullmatch("[0-9a-f]{16}", job_id):
            raise ValueError(f"job_id={job_id!r} must have 16 hexadecimal digits")
        return Job(self._client, job_id)

    def _upload_jar(self, jar: str | os.PathLike[str]) -> str:
        connection = self._client.connection
        with open(jar, "rb") as file:
            jar_sha256 = hashlib.file_digest(file, "sha256").hexdigest()
            path = f"/v1/jars/{jar_sha256}"
            try:
                connection.request_bytes("GET", path)
            except RequestError as error:
                if error.code != "not_found":
                    raise
                connection.request_bytes(
                    "PUT", path, file, read_timeout_seconds=_UPLOAD_READ_TIMEOUT_SECONDS
                )
        return jar_sha256


def connect(
    url: str | Sequence[str] | None = None,
    *,
    credentials: str | os.PathLike[str] | None = None,
    token: str | None = None,
    retry_timeout_seconds: float = 60,
    progress: bool | None = None,
    launcher: str | os.PathLike[str] = "spotline",
    cluster_options: Sequence[str] = (),
) -> Session:
    """Connects to the cluster at `url`, or starts a temporary one on this machine.

    Args:
        url: One or more coordinators, as a list or separated by commas.
        credentials: The directory with the cluster's `ca.pem` and `api-token`.
        token: Replaces the file `api-token`.
        retry_timeout_seconds: How long a request is repeated while no coordinator leads.
        progress: Whether to show progress bars. By default, a terminal or a notebook does.
        launcher: The program that starts a temporary cluster.
        cluster_options: Options of `spotline cluster temporary`, such as `--cores=4`.
    """
    if url is None and (credentials is not None or token is not None):
        raise ValueError("credentials and token require a url")
    if url is not None and cluster_options:
        raise ValueError(
            "cluster_options apply only to a temporary cluster, which has no url"
        )
    if isinstance(cluster_options, str):
        raise TypeError(
            f"cluster_options={cluster_options!r} must be a list of strings"
        )
    with contextlib.ExitStack() as resources:
        addresses: Sequence[str]
        if url is None:
            cluster = TemporaryCluster(launcher, cluster_options)
            resources.callback(cluster.close)
            addresses, credentials = cluster.addresses, cluster.credentials_directory
        else:
            addresses = url.replace(",", " ").split() if isinstance(url, str) else url
        if token is None:
            if credentials is None:
                raise ValueError(
                    "url requires credentials, the directory with api-token and ca.pem"
                )
            token = Path(credentials, "api-token").read_text().strip()
        ca_file = (
            None if credentials is None else Path(credentials, "ca.pem").absolute()
        )
        connection = LeaderConnection(addresses, token, ca_file, retry_timeout_seconds)
        resources.callback(connection.close)
        connection.discover_coordinators()
        client = JobClient(connection, progress, is_cluster_temporary=url is None)
        resources.callback(client.tracker.close)
        return Session(client, resources.pop_all())
