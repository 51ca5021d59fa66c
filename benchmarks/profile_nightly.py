#!/usr/bin/env python3
"""Measure the workers' CPU time and the shuffled bytes of the nightly pipeline, as on a network."""

import re
import statistics
import sys
import time
import zipfile
from collections import Counter, defaultdict
from functools import cache
from pathlib import Path
from platform import machine
from typing import Any

from harness import (
    EXAMPLES_JAR,
    LIBRARY_DIRECTORY,
    Benchmark,
    Fleet,
    Run,
    create_parser,
    download_jar,
)
from inputs import add_nightly_options, prepare_nightly_input
from spotline_runs import NIGHTLY_CLASS, start_spotline

PROFILER_VERSION = "4.6"
SAMPLE_SECONDS = 0.005
DUMP_SECONDS = 1
# The defaults between machines. On loopback, workers neither encrypt nor compress most blocks.
NETWORK_OPTIONS = [
    "--worker-option=--compression=adaptive",
    "--worker-option=--loopback-tls",
]
# A sample belongs to the category of its innermost frame that matches any pattern.
CATEGORIES = {
    "jit": r"CompileBroker",
    "gc": r"WorkerThread::run|VMThread::run",
    "inflate": r"libdeflate|source/(Gzip|Isal|Zlib)",
    "parse": r"spotline/(genomics|\w+/source|api/(LineReader|TabFields))",
    "compression": r"zstd|lz4|format/column|partition/(Block(En|De)cod|BitPacking)",
    "digests": r"hash4j|CRC32C",
    "cut": r"Copier|CutOperator|CopyBudget|HeapSizes",
    "codecs": r"spotline/\w+/(codec/(?!Bytes\.)|sink)|Codec",
    "scatter": r"shuffle/(Bucket|EntryBuilder)",
    "sort and tables": r"execution/shuffle",
    "files": r"FileChannelImpl|worker/disk",
    "block copies": r"spotline/\w+/partition",
    "tls": r"netty/(handler/ssl|internal/tcnative)",
    "transfer": r"worker/(shuffle|stripe|transfer)|PartitionTransfer",
    "job functions": r"spotline/examples",
    "operators": r"execution/(operator|task|division)",
    "network": r"io/netty",
}


def download_profiler(directory: Path) -> Path:
    artifact = f"tools.profiler:async-profiler:{PROFILER_VERSION}"
    architecture = "arm64" if machine() == "aarch64" else "x64"
    with zipfile.ZipFile(download_jar(artifact, directory)) as jar:
        return Path(jar.extract(f"linux-{architecture}/libasyncProfiler.so", directory))


def read_stacks(profiles: list[Path]) -> Counter[str]:
    """Read the collapsed format: frames from the root, and a sample count."""
    counts: Counter[str] = Counter()
    for profile in profiles:
        for line in profile.read_text().splitlines():
            stack, _, sample_count = line.rpartition(" ")
            counts[stack] += int(sample_count)
    return counts


@cache
def find_category(frame: str) -> str:
    names = (name for name, regex in CATEGORIES.items() if re.search(regex, frame))
    return next(names, "")


def sum_category_seconds(stacks: Counter[str]) -> dict[str, float]:
    seconds = dict.fromkeys([*CATEGORIES, "other"], 0.0)
    for stack, sample_count in stacks.items():
        categories = map(find_category, reversed(stack.split(";")))
        seconds[next(filter(None, categories), "other")] += (
            sample_count * SAMPLE_SECONDS
        )
    return seconds


def format_profiler_option(profiler: Path, directory: Path) -> str:
    """Return the option of `cluster up` with which each worker dumps its samples periodically."""
    return (
        f"--worker-jvm-option=-agentpath:{profiler}=start,event=cpu,collapsed,"
        f"interval={SAMPLE_SECONDS * 1000:.0f}ms,loop={DUMP_SECONDS}s,file={directory}/%p-%n"
    )


def merge_profiles(directory: Path, earlier_profiles: set[Path]) -> Counter[str]:
    """Replace the dumps in directory by one file, without the samples of earlier_profiles."""
    stacks = read_stacks(sorted(set(directory.iterdir()) - earlier_profiles))
    for profile in list(directory.iterdir()):
        profile.unlink()
    stacks_path = directory / "stacks.txt"
    stacks_path.write_text("".join(f"{s} {n}\n" for s, n in stacks.items()))
    print(f"collapsed stacks: {stacks_path}")
    return stacks


def measure_job(
    benchmark: Benchmark,
    installation: Path,
    fleet: Fleet,
    input_directory: Path,
    profiler: Path | None,
) -> Run:
    """Run the warm-up jobs and the measured one on a new cluster."""
    options = list(NETWORK_OPTIONS)
    directory = benchmark.create_log_directory("profiles")
    if profiler:
        options.append(format_profiler_option(profiler, directory))
    launcher = installation / "bin" / "spotline"
    with start_spotline(benchmark, fleet, *options, launcher=launcher) as cluster:
        cluster.examples_jar = installation / "lib" / EXAMPLES_JAR.name
        for _ in range(benchmark.options.warm_ups):
            cluster.run_job(NIGHTLY_CLASS, input_directory)
        time.sleep(2 * DUMP_SECONDS)
        earlier_profiles = set(directory.iterdir())
        start_cpu_seconds = cluster.read_worker_cpu_seconds()
        run = cluster.run_job(NIGHTLY_CLASS, input_directory)
        cpu_seconds = cluster.read_worker_cpu_seconds() - start_cpu_seconds
        time.sleep(DUMP_SECONDS)
    figures = {
        "wall seconds": run.wall_seconds,
        "worker CPU seconds": cpu_seconds,
        "shuffled GB": run.details["shuffled_bytes"] / 1e9,
        "copied GB": run.details["copied_bytes"] / 1e9,
    }
    if profiler:
        figures |= sum_category_seconds(merge_profiles(directory, earlier_profiles))
    run.details["figures"] = figures
    return run


def summarize_runs(fleet: Fleet, runs: dict[str, list[Run]]) -> list[dict[str, Any]]:
    """Return one row per figure. With a baseline, the ratio is that of the medians."""
    rows = []
    for figure in runs["new"][0].details["figures"]:
        values = {
            release: [run.details["figures"][figure] for run in release_runs]
            for release, release_runs in runs.items()
        }
        row = {"fleet": fleet, "figure": figure, **values}
        if "baseline" in values:
            baseline = statistics.median(values["baseline"])
            new = statistics.median(values["new"])
            row["ratio"] = new / baseline if baseline else None
        rows.append(row)
    return rows


def main() -> int:
    parser = create_parser(__doc__, ["3x8", "24x1"])
    add_nightly_options(parser)
    parser.add_argument(
        "--warm-ups", type=int, default=2, help="jobs before the measured one"
    )
    parser.add_argument(
        "--baseline",
        type=Path,
        help="an installation to alternate with, such as a checkout's .runtime/current",
    )
    parser.add_argument(
        "--profile",
        action="store_true",
        help="divide the CPU seconds into categories with async-profiler",
    )
    benchmark = Benchmark(parser)
    input_directory = prepare_nightly_input(benchmark)
    profiler = (
        download_profiler(benchmark.scratch_directory / "profiler")
        if benchmark.options.profile
        else None
    )
    installations = {
        release: directory.resolve()
        for release, directory in [
            ("baseline", benchmark.options.baseline),
            ("new", LIBRARY_DIRECTORY.parent),
        ]
        if directory
    }
    rows = []
    for fleet in benchmark.fleets:
        runs: dict[str, list[Run]] = defaultdict(list)
        for _ in range(benchmark.options.rounds):
            for release, installation in installations.items():
                run = measure_job(
                    benchmark, installation, fleet, input_directory, profiler
                )
                benchmark.record_run(run, input_directory, fleet=fleet, release=release)
                runs[release].append(run)
        rows += summarize_runs(fleet, runs)
    return benchmark.report_summary(rows)


if __name__ == "__main__":
    sys.exit(main())
