"""A local cluster that ends with this process."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import tempfile
import weakref
from collections.abc import Sequence
from pathlib import Path
from typing import IO

from spotline._errors import ClusterUnavailableError

_input_pipes: weakref.WeakSet[IO[bytes]] = weakref.WeakSet()


def _close_input_pipes() -> None:
    """A forked child would keep the cluster running after its parent's end."""
    for pipe in _input_pipes:
        pipe.close()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_close_input_pipes)


class TemporaryCluster:
    """The launcher's `cluster temporary`, which stops when its standard input closes.

    The kernel closes that pipe however this process ends. The launcher has a process group of its
    own, so Ctrl-C interrupts a query and leaves the cluster running.
    """

    def __init__(
        self, launcher: str | os.PathLike[str], options: Sequence[str]
    ) -> None:
        program = shutil.which(launcher)
        if program is None:
            raise ClusterUnavailableError(
                f"launcher={os.fspath(launcher)!r} is not an executable file; put Spotline's "
                "bin directory on PATH, or connect to a cluster's url"
            )
        with tempfile.TemporaryFile() as error_log:
            self._process = subprocess.Popen(
                [program, "cluster", "temporary", *options],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=error_log,
                start_new_session=True,
            )
            try:
                assert self._process.stdin and self._process.stdout
                _input_pipes.add(self._process.stdin)
                line = self._process.stdout.readline()
                if not line:
                    exit_code = self._process.wait()
                    error_log.seek(0)
                    raise ClusterUnavailableError(
                        f"{program} exited with code {exit_code}:\n"
                        + error_log.read().decode(errors="replace").strip()
                    )
                description = json.loads(line)
            except BaseException:
                self.close()
                raise
        self.addresses: list[str] = description["coordinators"].split(",")
        self.credentials_directory = Path(description["credentials"])

    def close(self) -> None:
        """Returns once the cluster's processes and files are gone."""
        # A starting launcher does not read the pipe yet.
        with self._process, contextlib.suppress(ProcessLookupError):
            if self._process.poll() is None:
                os.killpg(self._process.pid, signal.SIGTERM)
