"""Prepares a workload, and runs seeds in parallel, each in its own namespaces."""

import json
import os
import shutil
import subprocess
import sys
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from promises.clients import COLLECTION_TIMEOUT_SECONDS
from promises.configuration import (
    get_configuration,
    list_baseline_kinds,
    list_job_kinds,
)
from promises.history import Json
from promises.summary import format_result
from promises.workload import Workload

RUN_TIMEOUT_SECONDS = 420


def run_in_namespaces(
    workload: Workload, directory: Path, seed: int, arguments: list[str]
) -> str:
    """Run the `record` command. Return its error output if it fails."""
    directory.mkdir(parents=True)
    timeout_seconds = RUN_TIMEOUT_SECONDS
    if get_configuration(seed).has_branches:
        timeout_seconds += COLLECTION_TIMEOUT_SECONDS
    command = [
        "timeout",
        "--signal=KILL",
        str(timeout_seconds),
        "unshare",
        *(["--map-root-user"] if os.geteuid() else []),
        "--mount",
        "--net",
        "--pid",
        "--mount-proc",
        "--kill-child",
        sys.executable,
        "-m",
        "promises",
        "record",
        f"--installation={workload.installation}",
        f"--workload={workload.directory}",
        f"--directory={directory}",
        f"--seed={seed}",
        *arguments,
    ]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    return (
        f"exit_code={result.returncode}: {result.stderr[-2000:]}"
        if result.returncode
        else ""
    )


def prepare_workload(
    workload: Workload, seeds: Sequence[int] = (), parallel_count: int = 1
) -> None:
    """Create the workload and the failure-free results for `seeds`, unless they exist."""
    workload.create_aot_cache()
    if not workload.expected_directory.exists():
        workload.create_files()
    seeds_by_kinds: dict[tuple[str, ...], int] = {}
    job_kinds: set[str] = set()
    for seed in [0, *seeds]:
        configuration = get_configuration(seed)
        job_kinds |= list_job_kinds(configuration)
        seeds_by_kinds.setdefault(list_baseline_kinds(configuration), seed)
    workload.capture_requests(job_kinds)

    def run_baseline(kinds: tuple[str, ...]) -> None:
        if set(kinds) <= workload.read_expected_files().keys():
            return
        directory = workload.directory / f"baseline-{kinds[0]}"
        if error := run_in_namespaces(
            workload, directory, seeds_by_kinds[kinds], ["--faults="]
        ):
            raise RuntimeError(f"the failure-free run in {directory} failed: {error}")
        shutil.rmtree(directory)

    with ThreadPoolExecutor(parallel_count) as executor:
        list(executor.map(run_baseline, seeds_by_kinds))


def run_seeds(
    workload: Workload,
    directory: Path,
    seeds: list[int],
    parallel_count: int,
    arguments: list[str],
    keeps_all: bool = False,
) -> list[Json]:
    """Return the result of each seed. Only the histories of failed runs are kept."""

    def run_seed(seed: int) -> Json:
        run_directory = directory / f"seed-{seed}"
        if error := run_in_namespaces(workload, run_directory, seed, arguments):
            result: Json = {
                "seed": seed,
                "violations": {"incomplete_run": [error]},
                "counts": {},
            }
        else:
            result = json.loads((run_directory / "result.json").read_text())
        with (directory / "results.jsonl").open("a") as file:
            file.write(json.dumps(result) + "\n")
        if result["violations"] or keeps_all:
            print(f"{format_result(result)}\n  history: {run_directory}", flush=True)
        else:
            print(format_result(result), flush=True)
            shutil.rmtree(run_directory)
        return result

    with ThreadPoolExecutor(parallel_count) as executor:
        return list(executor.map(run_seed, seeds))
