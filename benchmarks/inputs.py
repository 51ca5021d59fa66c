"""Generated inputs and traces. Inputs are kept in the scratch directory for later runs."""

import argparse
import csv
import os
import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path

from harness import REPOSITORY, SPOTLINE, Benchmark, run_example_main

EXPECTED_DIGESTS = (
    REPOSITORY / "examples/src/main/resources/io/spotline/examples/nightly/expected.tsv"
)
PAIR_COUNTS = {"tiny": 20_000, "small": 500_000, "large": 16_000_000}
BURST_JITTER_SECONDS = 1500


def add_nightly_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--scale", choices=PAIR_COUNTS, default="large", help="of the input"
    )
    parser.add_argument("--pairs", type=int, help="a pair count that replaces --scale")


def generate_once(directory: Path, write_files: Callable[[Path], None]) -> Path:
    if not directory.exists():
        partial_directory = directory.with_name(directory.name + ".partial")
        shutil.rmtree(partial_directory, ignore_errors=True)
        write_files(partial_directory)
        partial_directory.rename(directory)
        os.sync()
    return directory


def write_nightly_input(directory: Path, pair_count: int, seed: int) -> None:
    run_example_main(
        "nightly.GenerateReads",
        "--output",
        directory,
        "--pairs",
        pair_count,
        "--seed",
        seed,
    )


def prepare_nightly_input(benchmark: Benchmark) -> Path:
    """Return the input that the options select, and register its digests if they are known."""
    seed = benchmark.options.seed
    pair_count = benchmark.options.pairs or PAIR_COUNTS[benchmark.options.scale]
    directory = generate_once(
        benchmark.scratch_directory / "inputs" / f"nightly-{pair_count}-{seed}",
        lambda output: write_nightly_input(output, pair_count, seed),
    )
    with EXPECTED_DIGESTS.open(newline="") as table:
        for row in csv.DictReader(table, delimiter="\t"):
            if (PAIR_COUNTS[row["scale"]], int(row["seed"])) == (pair_count, seed):
                benchmark.expected_digests.setdefault(directory, {})[row["output"]] = (
                    row["sha256"]
                )
    return directory


def prepare_suite_input(benchmark: Benchmark, workload: str, row_count: int) -> Path:
    seed = benchmark.options.seed
    return generate_once(
        benchmark.scratch_directory / "inputs" / f"{workload}-{row_count}-{seed}",
        lambda output: run_example_main(
            "suite.GenerateSuiteInput", workload, row_count, seed, output
        ),
    )


def measure_uncompressed_bytes(directory: Path) -> int:
    """Every generated gzip file has one member below 4 GiB, so its trailer has its size."""
    byte_count = 0
    for path in directory.rglob("*.*"):
        if path.suffix == ".gz":
            with path.open("rb") as file:
                file.seek(-4, os.SEEK_END)
                byte_count += int.from_bytes(file.read(4), "little")
        else:
            byte_count += path.stat().st_size
    return byte_count


def prepare_trace(benchmark: Benchmark, profile: str, seed: int) -> Path:
    """Generate a trace of the profile, unless profile is the path of a CSV file."""
    if profile.endswith(".csv"):
        return Path(profile).resolve(strict=True)
    path = benchmark.scratch_directory / "inputs" / f"{profile}-{seed}.csv"
    command = [
        str(SPOTLINE),
        "trace",
        profile,
        f"--seed={seed}",
        f"--burst-jitter-s={BURST_JITTER_SECONDS}",
    ]
    path.write_bytes(subprocess.check_output(command))
    return path
