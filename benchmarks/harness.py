"""What all comparisons share: options, run records, the digest check and result files."""

import argparse
import dataclasses
import json
import os
import platform
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parent.parent
SPOTLINE = REPOSITORY / "bin" / "spotline"
LIBRARY_DIRECTORY = REPOSITORY / ".runtime" / "current" / "lib"
EXAMPLES_JAR = LIBRARY_DIRECTORY / "spotline-examples.jar"

FULL_SIZE_SECONDS = 9000
FULL_SIZE_INPUT_BYTES = 30e12
FULL_SIZE_STORE_MEGABYTES_PER_SECOND = 2000
STORE_LATENCY_SECONDS = 0.1
INPUT_CAP_FACTOR = 10

# SHA-256 by output name.
Digests = dict[str, str]


@dataclass(frozen=True)
class Fleet:
    worker_count: int
    core_count: int  # Per worker.
    heap_mb: int  # Per worker.

    def __str__(self) -> str:
        return f"{self.worker_count}x{self.core_count}"


@dataclass(frozen=True)
class Conditions:
    """The trace and the store limits of a run. The default has neither."""

    time_scale: float = 1.0
    store_megabytes_per_second: float | None = None
    trace: Path | None = None

    def add_trace(self, trace: Path) -> "Conditions":
        return dataclasses.replace(self, trace=trace)


@dataclass(frozen=True)
class Run:
    state: str  # completed, timeout or failed.
    wall_seconds: float
    digests: Digests = field(default_factory=dict)
    details: dict[str, Any] = field(default_factory=dict)

    def is_completed(self) -> bool:
        return self.state == "completed"


def scale_conditions(failure_free_seconds: float, input_bytes: int) -> Conditions:
    """Return the time scale and store cap that map the run to a full-size job."""
    time_scale = FULL_SIZE_SECONDS / failure_free_seconds
    input_fraction = input_bytes / FULL_SIZE_INPUT_BYTES
    return Conditions(
        time_scale, FULL_SIZE_STORE_MEGABYTES_PER_SECOND * input_fraction * time_scale
    )


def parse_positive_count(text: str) -> int:
    if not text.isdecimal() or int(text) < 1:
        raise argparse.ArgumentTypeError(f"expected a positive integer: {text}")
    return int(text)


def parse_shape(text: str) -> tuple[int, int]:
    worker_count, _, core_count = text.partition("x")
    return parse_positive_count(worker_count), parse_positive_count(core_count)


def create_parser(
    description: str | None, default_shapes: Sequence[str]
) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument(
        "--scratch", required=True, type=Path, help="for inputs, disks, logs"
    )
    parser.add_argument(
        "--results", required=True, type=Path, help="the JSON file to write"
    )
    parser.add_argument(
        "--rounds", type=parse_positive_count, default=3, help="runs per case"
    )
    parser.add_argument(
        "--seed", type=int, default=7, help="of inputs and the first trace"
    )
    parser.add_argument(
        "--shape",
        type=parse_shape,
        nargs="+" if len(default_shapes) > 1 else 1,
        default=[parse_shape(shape) for shape in default_shapes],
        metavar="WORKERSxCORES",
        help="the fleet",
    )
    parser.add_argument(
        "--heap-mb-per-core", type=parse_positive_count, default=1800, help="of workers"
    )
    parser.add_argument(
        "--timeout-seconds", type=parse_positive_count, default=900, help="per job"
    )
    return parser


def read_steal_seconds() -> float:
    """Return the time for which this machine's cores have waited for its hypervisor."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def get_java_path() -> Path:
    return Path(os.environ["JAVA_HOME"], "bin", "java")


def download_jar(artifact: str, directory: Path) -> Path:
    """Return the jar of artifact, which is group:name:version, from Maven's repository."""
    directory.mkdir(parents=True, exist_ok=True)
    command = ["mvn", "-q", "-B", "dependency:copy", f"-Dartifact={artifact}"]
    subprocess.run([*command, "-DoutputDirectory=."], cwd=directory, check=True)
    _, name, version = artifact.split(":")
    return directory / f"{name}-{version}.jar"


def build_jar(installation: Path, directory: Path, *sources: Path) -> Path:
    """Compile sources against the jars of installation, into job.jar in directory."""
    tools = get_java_path().parent
    classes, jar = directory / "classes", directory / "job.jar"
    class_path = installation / "lib" / "*"
    subprocess.run(
        [tools / "javac", "-cp", class_path, "-d", classes, *sources], check=True
    )
    subprocess.run([tools / "jar", "cf", jar, "-C", classes, "."], check=True)
    return jar


def run_example_main(class_name: str, *arguments: object) -> None:
    class_path = f"{LIBRARY_DIRECTORY / 'spotline.jar'}{os.pathsep}{EXAMPLES_JAR}"
    command = [get_java_path(), "-cp", class_path, f"io.spotline.examples.{class_name}"]
    subprocess.run([str(part) for part in (*command, *arguments)], check=True)


class Benchmark:
    """Records runs. The result file is rewritten after each, so an interruption loses none."""

    def __init__(self, parser: argparse.ArgumentParser) -> None:
        self.options = parser.parse_args()
        if "JAVA_HOME" not in os.environ:
            parser.error("JAVA_HOME must name a JDK 25")
        # Raising lets the context managers stop their processes.
        signal.signal(signal.SIGTERM, lambda number, _frame: sys.exit(128 + number))
        if not getattr(self.options, "installation", None):
            # Builds the checkout if it has changed.
            subprocess.run([SPOTLINE, "--help"], stdout=subprocess.DEVNULL, check=True)
        self.scratch_directory: Path = self.options.scratch.resolve()
        (self.scratch_directory / "logs").mkdir(parents=True, exist_ok=True)
        self.options.results.parent.mkdir(parents=True, exist_ok=True)
        self.fleets = [
            Fleet(worker_count, core_count, self.options.heap_mb_per_core * core_count)
            for worker_count, core_count in self.options.shape
        ]
        self.expected_digests: dict[Path, Digests] = {}
        self.recorded_steal_seconds = read_steal_seconds()
        self.problems: list[str] = []
        self.runs: list[dict[str, Any]] = []
        self.results: dict[str, Any] = {
            "command": sys.argv,
            "options": vars(self.options),
            "commit": subprocess.run(
                ["git", "describe", "--always", "--dirty"],
                cwd=REPOSITORY,
                capture_output=True,
                text=True,
                check=False,
            ).stdout.strip(),
            "machine": {"platform": platform.platform(), "core_count": os.cpu_count()},
            "problems": self.problems,
            "runs": self.runs,
        }

    def create_log_directory(self, engine: str) -> Path:
        prefix = f"{time.strftime('%Y%m%d-%H%M%S')}-{engine}-"
        return Path(
            tempfile.mkdtemp(prefix=prefix, dir=self.scratch_directory / "logs")
        )

    @contextmanager
    def create_data_directory(self) -> Iterator[Path]:
        directory = Path(tempfile.mkdtemp(prefix="data-", dir=self.scratch_directory))
        try:
            yield directory
        finally:
            shutil.rmtree(directory, ignore_errors=True)
            # Otherwise this run's dirty pages are written during the next run.
            os.sync()

    def record_run(
        self,
        run: Run,
        input_directory: Path,
        may_be_incomplete: bool = False,
        **labels: Any,
    ) -> Run:
        """Check the digests against the known ones, else against the input's first run."""
        description = " ".join(f"{name}={value}" for name, value in labels.items())
        if run.is_completed():
            expected = self.expected_digests.setdefault(input_directory, run.digests)
            if not run.digests or run.digests != expected:
                self.problems.append(
                    f"{description}: digests {run.digests}, expected {expected}"
                )
        elif not may_be_incomplete:
            self.problems.append(f"{description}: state {run.state}")
        print(f"{description}: {run.state} after {run.wall_seconds:.2f} s", flush=True)
        steal_seconds = read_steal_seconds() - self.recorded_steal_seconds
        self.recorded_steal_seconds += steal_seconds
        self.runs.append(
            labels
            | dataclasses.asdict(run)
            | {"load_average": os.getloadavg()[0], "steal_seconds": steal_seconds}
        )
        self.write_results()
        return run

    def write_results(self) -> None:
        self.options.results.write_text(
            json.dumps(self.results, indent=1, default=str) + "\n"
        )

    def report_summary(self, rows: list[dict[str, Any]], **totals: Any) -> int:
        """Print and save rows, which have the same keys. Return the exit status."""
        self.results |= {"summary": rows, **totals}
        self.write_results()
        print()
        table = [
            list(rows[0]),
            *([format_value(value) for value in row.values()] for row in rows),
        ]
        widths = [max(map(len, column)) for column in zip(*table, strict=True)]
        for cells in table:
            print("  ".join(map(str.ljust, cells, widths)).rstrip())
        for name, value in totals.items():
            print(f"{name}: {format_value(value)}")
        print("\n".join(self.problems) or "all digests match")
        return 1 if self.problems else 0


def format_value(value: Any) -> str:
    if isinstance(value, list):
        return " ".join(map(format_value, value))
    if isinstance(value, float):
        return f"{value:.3f}" if value < 10 else f"{value:.1f}"
    return "-" if value is None else str(value)


def list_seconds(runs: Iterable[Run]) -> list[float | str]:
    """Return the wall time of each completed run, and the state of any other."""
    return [
        run.wall_seconds
        if run.is_completed()
        else f"{run.state}({run.wall_seconds:.0f})"
        for run in runs
    ]


def compare_runs(
    spotline_runs: Sequence[Run], peer_runs: Sequence[Run], peer: str = "spark"
) -> dict[str, Any]:
    """Summarize a case without faults. The worst speedup is the peer's best over Spotline's worst."""
    spotline = [run.wall_seconds for run in spotline_runs]
    other = [run.wall_seconds for run in peer_runs]
    is_valid = all(run.is_completed() for run in (*spotline_runs, *peer_runs))
    return {
        "spotline_seconds": list_seconds(spotline_runs),
        f"{peer}_seconds": list_seconds(peer_runs),
        "median_speedup": statistics.median(other) / statistics.median(spotline)
        if is_valid
        else None,
        "worst_speedup": min(other) / max(spotline) if is_valid else None,
    }
