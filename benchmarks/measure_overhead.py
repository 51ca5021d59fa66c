#!/usr/bin/env python3
"""Measure Spotline's overhead and bill per trace and policy, against its failure-free baseline."""

import itertools
import json
import sys
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from harness import (
    Benchmark,
    Conditions,
    Run,
    create_parser,
    list_seconds,
    parse_positive_count,
    scale_conditions,
)
from inputs import (
    add_nightly_options,
    measure_uncompressed_bytes,
    prepare_nightly_input,
    prepare_trace,
)
from spotline_runs import measure_failure_free_runs, run_command, run_spotline_nightly

DEADLINE_SECONDS = 14_400
# Three on-demand coordinators serve 800 workers; a smaller fleet pays the same share.
COORDINATORS_PER_WORKER = 3 / 800
HISTORY_SEED_OFFSET = 1000
HISTORIES = ["same", "cold", "calm"]


@dataclass(frozen=True)
class Case:
    trace: str
    policy: str
    history: str


class Experiment:
    """Measures T0 and the baseline when it is created."""

    def __init__(self, benchmark: Benchmark, history_directory: Path) -> None:
        self.benchmark = benchmark
        self.fleet = benchmark.fleets[0]
        self.history_directory = history_directory
        self.input_directory = prepare_nightly_input(benchmark)
        self.uncapped_run = self.measure_fastest_run(Conditions(), "t0")
        self.t0_seconds = self.uncapped_run.wall_seconds
        self.limits = scale_conditions(
            self.t0_seconds, measure_uncompressed_bytes(self.input_directory)
        )
        self.deadline_seconds = DEADLINE_SECONDS / self.limits.time_scale
        self.baseline = self.measure_fastest_run(self.limits, "baseline")

    def measure_fastest_run(self, conditions: Conditions, case: str) -> Run:
        return measure_failure_free_runs(
            self.benchmark, self.fleet, self.input_directory, conditions, case
        )

    def run_trial(self, profile: str, seed: int, *options: str) -> Run:
        conditions = self.limits.add_trace(prepare_trace(self.benchmark, profile, seed))
        return run_spotline_nightly(
            self.benchmark, self.fleet, self.input_directory, conditions, *options
        )

    def predict_wall_seconds(self, run: Run, trace: Path, *options: str) -> float:
        """Simulate the trial of run, from the failure-free run's profile and run's copy cost."""
        log_directory = run.details["report"].parent
        report_path = log_directory / "simulated-report.json"
        copy_costs = [
            decision["inputs"]["copy_cpu_seconds_per_gb"]
            for decision in json.loads(run.details["report"].read_text())["decisions"]
            if decision["kind"] == "copies"
        ]
        run_command(
            log_directory,
            "simulate",
            f"--job-report={self.uncapped_run.details['report']}",
            f"--workers={self.fleet.worker_count}",
            f"--cores={self.fleet.core_count}",
            f"--trace={trace}",
            f"--time-scale={self.limits.time_scale}",
            f"--store-bandwidth={self.limits.store_megabytes_per_second}",
            f"--report={report_path}",
            *(f"--copy-cpu={cost}" for cost in copy_costs[-1:]),
            *options,
        )
        return float(json.loads(report_path.read_text())["wall_seconds"])

    def prepare_history(self, profile: str) -> Path:
        """Return the statistics of earlier runs of the profile, run with other seeds."""
        path = self.history_directory / f"{Path(profile).stem}.json"
        if not path.exists():
            first_seed = self.benchmark.options.seed + HISTORY_SEED_OFFSET
            for seed in range(
                first_seed, first_seed + self.benchmark.options.history_nights
            ):
                history_options = [f"--history={path}"] if path.exists() else []
                run = self.run_trial(
                    profile, seed, f"--save-history={path}", *history_options
                )
                self.benchmark.record_run(
                    run, self.input_directory, case="history", trace=profile, seed=seed
                )
        return path

    def run_case(self, case: Case, seed: int) -> Run:
        options = [f"--policy={case.policy}"]
        # A recorded trace has no other seeds, and its own statistics would reveal its future.
        if case.history == "calm" or (
            case.history == "same" and not case.trace.endswith(".csv")
        ):
            profile = "calm" if case.history == "calm" else case.trace
            options.append(f"--history={self.prepare_history(profile)}")
        run = self.run_trial(case.trace, seed, *options)
        run.details["predicted_seconds"] = self.predict_wall_seconds(
            run, prepare_trace(self.benchmark, case.trace, seed), *options
        )
        return self.benchmark.record_run(
            run,
            self.input_directory,
            may_be_incomplete=case.policy != "adaptive",
            seed=seed,
            **vars(case),
        )

    def compute_overhead(self, run: Run) -> float:
        return float(
            run.details["billed_worker_seconds"]
            / self.baseline.details["billed_worker_seconds"]
        )

    def compute_bill(self, run: Run) -> float:
        coordinator_seconds = (
            COORDINATORS_PER_WORKER * self.fleet.worker_count * run.wall_seconds
        )
        cost = run.details["price_weighted_worker_seconds"] + coordinator_seconds
        return float(cost / self.baseline.details["billed_worker_seconds"])

    def summarize_case(self, case: Case, runs: list[Run]) -> dict[str, Any]:
        """The overhead and bill of an incomplete run are those until it was stopped."""
        overheads = [self.compute_overhead(run) for run in runs]
        bills = [self.compute_bill(run) for run in runs]
        store_fields = ["cap_utilization", "max_uploads_in_flight", "wasted_share"]
        return {
            **vars(case),
            "seconds": list_seconds(runs),
            "predicted_seconds": [run.details["predicted_seconds"] for run in runs],
            "meets_deadline": all(
                run.is_completed() and run.wall_seconds <= self.deadline_seconds
                for run in runs
            ),
            "overheads": overheads,
            "worst_overhead": max(overheads),
            "bills": bills,
            "worst_bill": max(bills),
            **{
                name: [run.details["store"][name] for run in runs]
                for name in store_fields
            },
        }


def main() -> int:
    parser = create_parser(__doc__, ["24x1"])
    add_nightly_options(parser)
    parser.add_argument(
        "--traces",
        nargs="+",
        default=["calm", "steady", "peak", "crash"],
        help="profiles or CSV files",
    )
    parser.add_argument("--policies", nargs="+", default=["adaptive"], help="to run")
    parser.add_argument(
        "--histories",
        nargs="+",
        choices=HISTORIES,
        default=["same"],
        help="earlier runs: of the same profile, none, or calm ones",
    )
    parser.add_argument(
        "--history-nights", type=parse_positive_count, default=1, help="per profile"
    )
    benchmark = Benchmark(parser)
    options = benchmark.options
    cases = list(
        itertools.starmap(
            Case, itertools.product(options.traces, options.policies, options.histories)
        )
    )
    runs: dict[Case, list[Run]] = defaultdict(list)
    with benchmark.create_data_directory() as history_directory:
        experiment = Experiment(benchmark, history_directory)
        for seed in range(options.seed, options.seed + options.rounds):
            for case in cases:
                runs[case].append(experiment.run_case(case, seed))
    return benchmark.report_summary(
        [experiment.summarize_case(case, runs[case]) for case in cases],
        t0_seconds=experiment.t0_seconds,
        time_scale=experiment.limits.time_scale,
        cap_mb_per_second=experiment.limits.store_megabytes_per_second,
        deadline_seconds=experiment.deadline_seconds,
        baseline_seconds=experiment.baseline.wall_seconds,
    )


if __name__ == "__main__":
    sys.exit(main())
