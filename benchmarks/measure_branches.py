#!/usr/bin/env python3
"""Measure nights of the sequencing example with a cache, and jobs with many branches."""

import json
import os
import random
import re
import shutil
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from harness import Benchmark, Run, create_parser, parse_positive_count
from measure_sequencing import digest_files, prepare_samples, replay_crash_trace
from spotline_runs import (
    SpotlineCluster,
    format_fleet_options,
    run_command,
    start_spotline,
)

CASES = {
    "nights": "the sequencing example with a cache, an edited sheet, damage and failed samples",
    "growth": "--branches of ManyBranchesJob, each count on a new cluster",
    "hits": "--hits cached branches of ManyBranchesJob, and 100 new ones",
}
EDITED_FRACTION = 0.05
CRASHING_SAMPLE = "crashing"
NEW_BRANCH_COUNT = 100
SAVED_BRANCHES_PER_JOB = 10_000
TASK_MILLIS = 20
LEADER_MEMORY = "4g"

Row = dict[str, Any]


def read_report(run: Run) -> Row:
    return dict(json.loads(run.details["report"].read_text()))


def restart_cluster(benchmark: Benchmark, cluster: SpotlineCluster) -> None:
    """Keep the store and the coordinators' disks, and give the workers empty ones."""
    option = cluster.get_cluster_option()
    run_command(cluster.log_directory, "cluster", "down", option, check=True)
    for directory in (cluster.data_directory / "cluster").glob("worker*/"):
        shutil.rmtree(directory)
    fleet_options = format_fleet_options(benchmark.fleets[0])
    run_command(
        cluster.log_directory, "cluster", "up", option, *fleet_options, check=True
    )


class Nights:
    """A sheet is a map from each sample to the generated sample whose reads it has."""

    def __init__(self, benchmark: Benchmark, cluster: SpotlineCluster) -> None:
        self.benchmark = benchmark
        self.cluster = cluster
        options = benchmark.options
        self.sample_count = options.samples
        self.edited_count = max(1, round(EDITED_FRACTION * self.sample_count))
        self.input_directory = prepare_samples(
            benchmark, self.sample_count + 2 * self.edited_count, options.pairs
        )
        self.reads_directory = cluster.data_directory / "reads"
        self.reads_directory.mkdir()
        self.sources_by_sample: dict[str, str] = {}
        self.rows: list[Row] = []

    def write_sheet(self, name: str, sheet: dict[str, str]) -> Path:
        """A changed sample keeps the paths of its files."""
        lines = ["sample,fastq_1,fastq_2"]
        for sample, source in sheet.items():
            for lane in (1, 2):
                suffixes = [f"_L{lane}_R{mate}.fastq.gz" for mate in (1, 2)]
                paths = [self.reads_directory / (sample + end) for end in suffixes]
                lines.append(",".join([sample, *map(str, paths)]))
                if self.sources_by_sample.get(sample) != source:
                    for path, end in zip(paths, suffixes, strict=True):
                        shutil.copy(self.input_directory / f"reads/{source}{end}", path)
            self.sources_by_sample[sample] = source
        path = self.cluster.data_directory / f"{name}.csv"
        path.write_text("\n".join(lines) + "\n")
        return path

    def run_night(
        self, name: str, sheet: dict[str, str], digest_key: str, *options: str
    ) -> Row:
        """All nights with one digest_key must have the same files."""
        output = self.cluster.data_directory / "output"
        run = self.cluster.submit_job(
            "sequencing.SequencingPipeline",
            str(output),
            f"--arg=sheet={self.write_sheet(name, sheet)}",
            f"--arg=reference={self.input_directory / 'genome.fa'}",
            *options,
        )
        run.digests.update(digest_files(output))
        shutil.rmtree(output, ignore_errors=True)
        self.benchmark.record_run(run, Path(digest_key), case=name)
        report = read_report(run)
        sample_seconds = sum(
            stage["compute_seconds"]
            for stage in report["stages"]
            if "branch_counts" in stage
        )
        counts = report["branch_counts"]
        first_seconds = self.rows[0]["sample_seconds"] if self.rows else sample_seconds
        self.rows.append(
            {
                "case": name,
                "wall_seconds": run.wall_seconds,
                "sample_seconds": sample_seconds,
                "per_first": sample_seconds / first_seconds,
                "computed": counts["completed_count"] - counts["cached_count"],
                "cached": counts["cached_count"],
                "failed": [item["branch_name"] for item in report["failed_branches"]],
                "revocations": report["revocation_count"],
            }
        )
        return self.rows[-1]

    def damage_entries(self) -> None:
        """Delete or truncate an object of about every fifth entry."""
        generator = random.Random(self.benchmark.options.seed)
        for directory in self.cluster.data_directory.glob("**/caches/*/*/data/*/"):
            if generator.random() < 0.2:
                path = generator.choice(
                    sorted(filter(Path.is_file, directory.rglob("*")))
                )
                if generator.random() < 0.5:
                    path.unlink()
                else:
                    os.truncate(path, path.stat().st_size // 2)

    def run_nights(self) -> list[Row]:
        names = [
            f"S{index + 1}"
            for index in range(self.sample_count + 2 * self.edited_count)
        ]
        sheet = {name: name for name in names[: self.sample_count]}
        cache = "--cache=nightly"
        first_seconds = self.run_night("first", sheet, "first", cache)["wall_seconds"]
        restart_cluster(self.benchmark, self.cluster)
        new_names = names[self.sample_count :][: self.edited_count]
        sheet = {name: name for name in new_names} | sheet
        sheet.update(zip(names[::7], names[-self.edited_count :], strict=False))
        self.run_night("edited", sheet, "edited", cache)
        self.run_night("unchanged", sheet, "edited", cache)
        self.run_night("without-cache", sheet, "edited")
        damaged_sheet = {"truncated": names[0], **sheet, CRASHING_SAMPLE: names[1]}
        self.write_sheet("failures", damaged_sheet)
        path = self.reads_directory / "truncated_L2_R2.fastq.gz"
        os.truncate(path, path.stat().st_size // 2)
        self.run_night(
            "failures", damaged_sheet, "edited", cache, "--max-failed-branches=2"
        )
        self.damage_entries()
        self.run_night("damaged", sheet, "edited", cache)
        self.damage_entries()
        # A fifth of the samples runs, and meets the whole trace.
        with replay_crash_trace(
            self.benchmark, self.cluster, first_seconds / 4, self.benchmark.options.seed
        ):
            self.run_night("damaged-crash", sheet, "edited", cache)
        return self.rows


def measure_nights(benchmark: Benchmark) -> list[Row]:
    with benchmark.create_data_directory() as directory:
        wrapper = directory / "bwa"
        wrapper.write_text(
            f'#!/bin/sh\ncase "$*" in *SM:{CRASHING_SAMPLE}*) kill -SEGV $$ ;; esac\n'
            f'exec {shutil.which("bwa")} "$@"\n'
        )
        wrapper.chmod(0o755)
        os.environ["PATH"] = f"{directory}:{os.environ['PATH']}"
        with start_spotline(benchmark, benchmark.fleets[0]) as cluster:
            return Nights(benchmark, cluster).run_nights()


def read_leader_megabytes(cluster: SpotlineCluster) -> float:
    """Return the largest resident size that a coordinator has had."""
    return max(
        int(
            re.findall(
                r"VmHWM:\s+(\d+)",
                Path(f"/proc/{file.read_text().split()[0]}/status").read_text(),
            )[0]
        )
        * 1024
        / 1e6
        for file in (cluster.data_directory / "cluster" / "pids").glob("coordinator*")
    )


@contextmanager
def start_small_leader(
    benchmark: Benchmark, kept_directory: Path | None = None
) -> Iterator[SpotlineCluster]:
    """The coordinators size their heaps as on a machine with LEADER_MEMORY."""
    os.environ["JDK_JAVA_OPTIONS"] = f"-XX:MaxRAM={LEADER_MEMORY}"
    with start_spotline(
        benchmark, benchmark.fleets[0], kept_directory=kept_directory
    ) as cluster:
        del os.environ["JDK_JAVA_OPTIONS"]
        yield cluster


def run_branches(
    benchmark: Benchmark,
    cluster: SpotlineCluster,
    name: str,
    indexes: range,
    *options: str,
) -> Row:
    """Run ManyBranchesJob over the files with `indexes`, each of which has its index."""
    directory = benchmark.scratch_directory / "inputs" / "branches"
    paths = [directory / f"{index // 1000}" / f"{index}.txt" for index in indexes]
    for index, path in zip(indexes, paths, strict=True):
        if not path.exists():
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_text(f"{index}\n")
    sheet = cluster.data_directory / "sheet.txt"
    sheet.write_text("".join(f"{path}\n" for path in paths))
    output = cluster.data_directory / "output"
    start_time = time.time()
    run = cluster.submit_job(
        "scheduling.ManyBranchesJob",
        output,
        f"--arg=sheet={sheet}",
        f"--arg=millis={benchmark.options.task_millis}",
        *options,
    )
    lines = b"".join(part.read_bytes() for part in sorted(output.glob("*/part-*")))
    if list(map(int, lines.split())) != list(map(hash_value, indexes)):
        benchmark.problems.append(f"{name}: wrong output")
    shutil.rmtree(output, ignore_errors=True)
    benchmark.record_run(run, Path(str(indexes)), case=name)
    report = read_report(run)
    submission_seconds = report["submitted_epoch_seconds"] - start_time
    fleet = benchmark.fleets[0]
    return {
        "case": name,
        "branches": len(indexes),
        "cached": report["branch_counts"]["cached_count"],
        "submission_seconds": submission_seconds,
        "first_task_seconds": submission_seconds
        + min(
            stage["start_seconds"] for stage in report["stages"] if stage["task_count"]
        ),
        "wall_seconds": run.wall_seconds,
        "busy_share": report["compute_seconds"]
        / (run.wall_seconds * fleet.worker_count * fleet.core_count),
        "leader_changes": report["leader_change_count"],
        "leader_megabytes": read_leader_megabytes(cluster),
    }


def hash_value(value: int) -> int:
    """Return the signed result of SplitMix64.mixBits in each of the 15 stages."""
    for _ in range(15):
        value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 % 2**64
        value = (value ^ value >> 27) * 0x94D049BB133111EB % 2**64
        value ^= value >> 31
    return value - (value >> 63 << 64)


def measure_growth(benchmark: Benchmark) -> list[Row]:
    rows = []
    for _ in range(benchmark.options.rounds):
        for count in benchmark.options.branches:
            with start_small_leader(benchmark) as cluster:
                rows.append(run_branches(benchmark, cluster, "growth", range(count)))
    return rows


def measure_hits(benchmark: Benchmark) -> list[Row]:
    """The cache stays in the scratch directory, so that a later call need not fill it.

    Delete it after an interruption, because the cluster would resume the interrupted job.
    """
    count, cache = benchmark.options.hits, "--cache=nightly"
    directory = benchmark.scratch_directory / f"hits-{count}"
    count_path = directory / "saved-count"
    rows: list[Row] = []
    with start_small_leader(benchmark, directory) as cluster:
        saved_count = int(count_path.read_text()) if count_path.exists() else 0
        while len(rows) < benchmark.options.rounds:
            if saved_count < count:
                end = min(count, saved_count + SAVED_BRANCHES_PER_JOB)
                run_branches(benchmark, cluster, "save", range(saved_count, end), cache)
            else:
                end = saved_count + NEW_BRANCH_COUNT
                rows.append(run_branches(benchmark, cluster, "hits", range(end), cache))
            saved_count = end
            count_path.write_text(str(saved_count))
    return rows


def main() -> int:
    parser = create_parser(__doc__, ["8x3"])
    add = parser.add_argument
    add("case", choices=CASES, help="; ".join(map(": ".join, CASES.items())))
    add("--samples", type=parse_positive_count, default=100, help="in the first night")
    add("--pairs", type=parse_positive_count, default=50_000, help="per sample")
    add(
        "--branches",
        nargs="+",
        type=parse_positive_count,
        default=[1000, 10_000],
        help="of 15 stages",
    )
    add("--hits", type=parse_positive_count, default=100_000, help="of 15 stages")
    add("--task-millis", type=int, default=TASK_MILLIS, help="the sleep of each task")
    benchmark = Benchmark(parser)
    measure_case = {
        "nights": measure_nights,
        "growth": measure_growth,
        "hits": measure_hits,
    }[benchmark.options.case]
    return benchmark.report_summary(measure_case(benchmark))


if __name__ == "__main__":
    sys.exit(main())
