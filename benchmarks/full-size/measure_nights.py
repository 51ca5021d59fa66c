#!/usr/bin/env python3
"""Run a night's real numbers of files, tasks, commands and parts on sparse input. See README.md."""

import gzip
import hashlib
import shutil
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))

from harness import (
    LIBRARY_DIRECTORY,
    Benchmark,
    Digests,
    Run,
    build_jar,
    create_parser,
    format_value,
    parse_positive_count,
)
from night_cluster import BUCKET_URI, Json, NightCluster, wait_until
from night_data import (
    BATCH_COUNT,
    Lines,
    compute_nightly_lines,
    compute_sequencing_lines,
    format_sample,
    list_lane_files,
    read_output_lines,
    write_sparse_files,
)
from spotline_runs import FINAL_STATES

JOB_SOURCES = sorted(Path(__file__).resolve().parent.glob("*.java"))
# Fractions of a job's tasks.
HEAP_SAMPLE_FRACTIONS = (0.1, 0.4, 0.7, 0.9)
EARLY_KILL_FRACTION = 0.25
DISK_LOSS_FRACTION = 0.55
WORKER_LOSS_FRACTION = 0.8
LATE_KILL_FRACTION = 0.95
# The tasks that may have ended between the last report and a fault, or have been leased.
MAX_UNREPORTED_TASK_COUNT = 1000
# An attempt's id has the epoch of its leader above these bits.
ATTEMPT_COUNTER_BITS = 36
WIDE_BRANCH_STAGE_COUNT = 11
TASKS_PER_BRANCH_STAGE = 376
REPORT_INTERVAL_SECONDS = 0.5
PROGRESS_INTERVAL_SECONDS = 30


@dataclass(frozen=True)
class Night:
    class_name: str
    options: list[str]
    expected_lines: Lines
    # From a report of the running job.
    estimate_task_count: Callable[[Json], int]


def count_finished_tasks(report: Json) -> int:
    return sum(stage["finished_task_count"] for stage in report["stages"])


def find_started_gather(report: Json) -> Json | None:
    """Return the stage that gathers the branches, once one of its tasks has finished."""
    for stage in report["stages"]:
        if stage["name"].startswith("gather") and stage["finished_task_count"]:
            return dict(stage)
    return None


def digest_lines(lines: Lines) -> Digests:
    """Return one digest per output."""
    digests = {name.partition("/")[0]: hashlib.sha256() for name in lines}
    for name in sorted(lines):
        digests[name.partition("/")[0]].update("\n".join([name, *lines[name]]).encode())
    return {name: digest.hexdigest() for name, digest in digests.items()}


class JobRun:
    """One job. Its figures are in `details`."""

    def __init__(self, benchmark: Benchmark, cluster: NightCluster, name: str) -> None:
        self.benchmark = benchmark
        self.cluster = cluster
        self.name = name
        self.output_uri = f"{BUCKET_URI}/{name}"
        self.details: Json = {}
        self.job_id = ""
        self.start_epoch_seconds = time.time()
        self.start_cpu_seconds = cluster.read_cpu_seconds()

    def record_figure(self, name: str, value: object) -> None:
        self.details[name] = value
        print(f"  {self.name}: {name}={format_value(value)}", flush=True)

    @contextmanager
    def time_step(self, name: str) -> Iterator[None]:
        start_time = time.monotonic()
        yield
        self.record_figure(f"{name}_seconds", time.monotonic() - start_time)

    def run_client(self, *arguments: object) -> str:
        return self.cluster.run_command(*arguments, *self.cluster.group_options)

    def submit_job(self, jar: Path, class_name: str, *options: str) -> None:
        with self.time_step("submission"):
            self.job_id = self.run_client(
                "submit", jar, class_name, f"--output={self.output_uri}", *options
            ).split()[0]

    def get_report(self) -> Json:
        return self.cluster.get_json(f"/v1/jobs/{self.job_id}")

    def sample_heap(self) -> None:
        megabytes = self.cluster.measure_live_bytes() / 1e6
        if megabytes > self.details.get("live_heap_mb", 0):
            self.record_figure("live_heap_mb", megabytes)

    def inject_fault(self, name: str, inject: Callable[[], None]) -> None:
        """Time the fault until the first new lease, and until many further tasks have ended."""
        task_count = count_finished_tasks(self.get_report())
        task_count += min(MAX_UNREPORTED_TASK_COUNT, task_count // 50)

        def has_resumed() -> bool:
            report = self.get_report()
            return (
                report["state"] in FINAL_STATES
                or count_finished_tasks(report) > task_count
            )

        start_epoch_seconds = time.time()
        with self.time_step(f"{name}_progress"):
            inject()
            wait_until(has_resumed, self.benchmark.options.timeout_seconds, "progress")
        # Adopted results can account for the progress before a new attempt has ended.
        while not (lease_epoch_seconds := self.find_first_lease(start_epoch_seconds)):
            if (
                self.get_report()["state"] in FINAL_STATES
                or time.time()
                > start_epoch_seconds + self.benchmark.options.timeout_seconds
            ):
                break
            time.sleep(REPORT_INTERVAL_SECONDS)
        self.record_figure(
            f"{name}_seconds",
            lease_epoch_seconds and lease_epoch_seconds - start_epoch_seconds,
        )

    def find_first_lease(self, since_epoch_seconds: float) -> float | None:
        """Return when the current leader leased its first task, apart from adopted ones."""
        report = self.get_report()
        path = (
            f"/v1/jobs/{self.job_id}/attempts?since_epoch_seconds={since_epoch_seconds}"
        )
        leases = [
            (
                int(attempt["attempt_id"], 16) >> ATTEMPT_COUNTER_BITS,
                -attempt["lease_seconds"],
            )
            for attempt in self.cluster.get_json(path)["attempts"]
        ]
        leader_epoch, negated_seconds = max(leases, default=(0, 0))
        if leader_epoch <= report["leader_change_count"]:
            return None
        return float(report["submitted_epoch_seconds"] - negated_seconds)

    def list_steps(self, has_faults: bool) -> list[tuple[float, Callable[[], None]]]:
        """Return what to do at which fraction of the tasks, in ascending order."""
        steps: list[tuple[float, Callable[[], None]]] = [
            (fraction, self.sample_heap) for fraction in HEAP_SAMPLE_FRACTIONS
        ]
        kill_leader = self.cluster.kill_leader
        replace_disks = self.cluster.replace_coordinator_disks
        if has_faults:
            steps += [
                (WORKER_LOSS_FRACTION, self.cluster.replace_worker),
                (EARLY_KILL_FRACTION, lambda: self.inject_fault("kill", kill_leader)),
                (
                    DISK_LOSS_FRACTION,
                    lambda: self.inject_fault("disk_loss", replace_disks),
                ),
                (
                    LATE_KILL_FRACTION,
                    lambda: self.inject_fault("late_kill", kill_leader),
                ),
            ]
        return sorted(steps, key=lambda step: step[0])

    def await_job(self, night: Night, has_faults: bool) -> Json:
        """Return the final report, or the current one after the timeout."""
        steps = self.list_steps(has_faults)
        progress_seconds = 0.0
        has_cohort_started = False
        while True:
            report = self.get_report()
            if (
                report["state"] in FINAL_STATES
                or report["wall_seconds"] > self.benchmark.options.timeout_seconds
            ):
                return report
            task_count = count_finished_tasks(report)
            if report["wall_seconds"] > progress_seconds + PROGRESS_INTERVAL_SECONDS:
                progress_seconds = report["wall_seconds"]
                print(
                    f"  {self.name}: {report['state']} at {progress_seconds:.0f} s with"
                    f" {task_count} tasks; CPU seconds {self.read_cpu_seconds()}",
                    flush=True,
                )
            if steps and task_count > steps[0][0] * night.estimate_task_count(report):
                steps.pop(0)[1]()
            elif not has_cohort_started and find_started_gather(report):
                has_cohort_started = True
                self.sample_heap()
            else:
                time.sleep(REPORT_INTERVAL_SECONDS)

    def read_cpu_seconds(self) -> dict[str, int]:
        return dict(self.cluster.read_cpu_seconds() - self.start_cpu_seconds)

    def record_report(self, report: Json) -> None:
        stages = report["stages"]
        self.record_figure("tasks", count_finished_tasks(report))
        self.record_figure(
            "max_stage_tasks", max(stage["task_count"] for stage in stages)
        )
        self.record_figure("leader_changes", report["leader_change_count"])
        self.record_figure("rebuilt_partitions", report["rebuilt_partition_count"])
        for role, cpu_seconds in self.read_cpu_seconds().items():
            self.record_figure(f"{role}_cpu_seconds", cpu_seconds)
        end_seconds = max(stage["end_seconds"] for stage in stages)
        self.record_figure("commit_seconds", report["wall_seconds"] - end_seconds)
        if gather := find_started_gather(report):
            self.record_figure(
                "cached_branches", report["branch_counts"]["cached_count"]
            )
            offset_seconds = (
                report["submitted_epoch_seconds"] - self.start_epoch_seconds
            )
            self.record_figure(
                "cohort_start_seconds", offset_seconds + gather["start_seconds"]
            )
            self.record_figure(
                "gather_end_seconds", offset_seconds + gather["end_seconds"]
            )

    def read_output(
        self, command: str, destination: object, directory: Path
    ) -> Digests:
        """Run `get` or `export`, whose files appear in directory, and delete them again."""
        with self.time_step(command):
            self.run_client(command, self.job_id, destination)
        digests = digest_lines(read_output_lines(directory))
        shutil.rmtree(directory)
        return digests

    def run_night(self, night: Night, jar: Path, is_first: bool = True) -> Run:
        """Only a first night has faults, and runs the commands other than `get`."""
        self.submit_job(jar, night.class_name, *night.options)
        report = self.await_job(night, is_first and self.benchmark.options.faults)
        self.record_report(report)
        with self.time_step("report"):
            text = self.run_client("report", self.job_id)
        (self.cluster.log_directory / f"{self.name}-report.txt").write_text(text)
        for command in ("explain", "logs"):
            with self.time_step(command):
                text = self.run_client(command, self.job_id)
            (self.cluster.log_directory / f"{self.name}-{command}.txt").write_text(text)
        digests: Digests = {}
        if report["state"] == "completed":
            self.record_figure("files", self.run_client("ls", self.job_id).count("\n"))
            directory = self.cluster.data_directory / "download"
            digests = self.read_output("get", directory, directory)
            if is_first:
                with self.time_step("task_logs"):
                    text = self.run_client("logs", self.job_id, "--all-tasks")
                self.record_figure("task_log_lines", text.count("aligning"))
                directory = self.cluster.bucket_directory / "export"
                if (
                    self.read_output("export", f"{BUCKET_URI}/export", directory)
                    != digests
                ):
                    self.benchmark.problems.append(f"{self.name}: the export differs")
            shutil.rmtree(self.cluster.bucket_directory / self.name)
        self.benchmark.expected_digests[Path(self.name)] = digest_lines(
            night.expected_lines
        )
        return self.record_run(
            FINAL_STATES.get(report["state"], "timeout"),
            report["wall_seconds"],
            digests,
        )

    def record_run(self, state: str, wall_seconds: float, digests: Digests) -> Run:
        run = Run(state, wall_seconds, digests, self.details)
        return self.benchmark.record_run(run, Path(self.name), case=self.name)


def run_nightly(benchmark: Benchmark, cluster: NightCluster, sample_count: int) -> None:
    shuffle_count = benchmark.options.shuffles
    write_sparse_files(cluster.bucket_directory / "reads", sample_count)
    night = Night(
        "NightlyShape",
        [f"--input={BUCKET_URI}/reads", f"--arg=shuffles={shuffle_count}"],
        compute_nightly_lines(sample_count, shuffle_count),
        lambda report: (2 * shuffle_count + 1) * report["stages"][0]["task_count"],
    )
    jar = cluster.data_directory / "job.jar"
    JobRun(benchmark, cluster, f"nightly-{sample_count}").run_night(night, jar)


def run_sequencing(
    benchmark: Benchmark, cluster: NightCluster, sample_count: int
) -> None:
    options = benchmark.options
    write_sparse_files(cluster.bucket_directory / "reads", sample_count)
    (cluster.bucket_directory / "genome.fa").write_text(">chr1\nACGT\n")
    (cluster.bucket_directory / "samples.txt").write_text(
        "".join(f"{format_sample(sample)}\n" for sample in range(sample_count))
    )
    night = Night(
        "SequencingShape",
        [
            f"--input={BUCKET_URI}/reads",
            f"--arg=sheet={BUCKET_URI}/samples.txt",
            f"--arg=reference={BUCKET_URI}/genome.fa",
            f"--arg=process_divisor={options.process_divisor}",
            f"--arg=part_divisor={options.part_divisor}",
            "--cache=nightly",
        ],
        compute_sequencing_lines(
            sample_count, options.process_divisor, options.part_divisor
        ),
        lambda _: sample_count * WIDE_BRANCH_STAGE_COUNT * TASKS_PER_BRANCH_STAGE,
    )
    jar = cluster.data_directory / "job.jar"
    first = JobRun(benchmark, cluster, f"sequencing-{sample_count}")
    if not first.run_night(night, jar).is_completed():
        return
    # A failover can lose lines.
    if not options.faults:
        batch_count = len(range(0, BATCH_COUNT, options.process_divisor))
        check_figure(first, "task_log_lines", sample_count * batch_count)
    second = JobRun(benchmark, cluster, f"unchanged-{sample_count}")
    second.run_night(night, jar, is_first=False)
    # One branch runs again as a spot check.
    check_figure(second, "cached_branches", sample_count - 1)


def check_figure(job: JobRun, name: str, min_value: int) -> None:
    if job.details[name] < min_value:
        job.benchmark.problems.append(
            f"{job.name}: {name}={job.details[name]}, expected at least {min_value}"
        )


def run_submission(
    benchmark: Benchmark, cluster: NightCluster, sample_count: int
) -> None:
    """Submit the sequencing example itself. It waits for more workers, so it reads nothing."""
    directory = cluster.bucket_directory
    write_sparse_files(
        directory / "reads", sample_count, gzip.compress(b"@r\nA\n+\nI\n")
    )
    (directory / "samples.csv").write_text(
        "sample,fastq_1,fastq_2\n"
        + "".join(
            f"{format_sample(sample)},reads/{first},reads/{second}\n"
            for sample in range(sample_count)
            for first, second in list_lane_files(sample)
        )
    )
    for suffix in ("", ".bwt", ".fai"):
        (directory / f"genome.fa{suffix}").write_text("chr1\t248956422\t6\t60\t61\n")
    job = JobRun(benchmark, cluster, f"submission-{sample_count}")
    job.submit_job(
        cluster.launcher.parent.parent / "lib" / "spotline-examples.jar",
        "io.spotline.examples.sequencing.SequencingPipeline",
        f"--arg=sheet={BUCKET_URI}/samples.csv",
        f"--arg=reference={BUCKET_URI}/genome.fa",
        "--cache=nightly",
        f"--min-workers={benchmark.fleets[0].worker_count + 1}",
    )
    job.sample_heap()
    counts = job.get_report()["branch_counts"]
    job.record_figure("branches", counts["pending_count"] + counts["running_count"])
    check_figure(job, "branches", sample_count)
    benchmark.runs.append({"case": job.name, "details": job.details})


CASES = {
    "nightly": run_nightly,
    "sequencing": run_sequencing,
    "submission": run_submission,
}


def run_case(benchmark: Benchmark, case: str, sample_count: int) -> None:
    options = benchmark.options
    installation = (options.installation or LIBRARY_DIRECTORY.parent).resolve()
    with benchmark.create_data_directory() as data_directory:
        build_jar(installation, data_directory, *JOB_SOURCES)
        cluster = NightCluster(
            installation,
            data_directory,
            benchmark.create_log_directory(f"{case}-{sample_count}"),
            dict(option.split("=", 1) for option in options.jvm_options),
        )
        try:
            cluster.start_processes(benchmark.fleets[0], options.disk_gib)
            CASES[case](benchmark, cluster, sample_count)
        finally:
            cluster.kill_processes()


def main() -> int:
    parser = create_parser(__doc__, ["2x3"])
    parser.set_defaults(rounds=1, timeout_seconds=7200, heap_mb_per_core=700)
    add = parser.add_argument
    add("cases", nargs="+", choices=CASES, help="each runs on a new cluster")
    add("--samples", nargs="+", type=parse_positive_count, default=[160, 1600])
    add("--shuffles", type=parse_positive_count, default=7, help="of the case nightly")
    for name in ("process", "part"):
        add(
            f"--{name}-divisor",
            type=parse_positive_count,
            default=1,
            help=f"of the {name} count of the case sequencing",
        )
    add("--disk-gib", type=parse_positive_count, default=12, help="of all workers")
    add("--no-faults", dest="faults", action="store_false", help="kills no process")
    add("--installation", type=Path, help="a built release; default: this checkout")
    add(
        "--jvm-options",
        action="append",
        default=[],
        metavar="ROLE=FLAGS",
        help="for the role store, coordinator or worker",
    )
    benchmark = Benchmark(parser)
    options = benchmark.options
    for _ in range(options.rounds):
        for sample_count in options.samples:
            for case in options.cases:
                run_case(benchmark, case, sample_count)
    runs = [
        {"wall_seconds": run.get("wall_seconds")} | run["details"]
        for run in benchmark.runs
    ]
    names = dict.fromkeys(name for run in runs for name in run)
    return benchmark.report_summary(
        [
            {"figure": name}
            | {
                f"{index + 1}:{benchmark.runs[index]['case']}": run.get(name)
                for index, run in enumerate(runs)
            }
            for name in names
        ]
    )


if __name__ == "__main__":
    sys.exit(main())
