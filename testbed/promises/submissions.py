"""The jobs that a seed selects."""

import random
import time
from pathlib import Path

from promises.configuration import FAILING_JOB_KINDS, get_configuration
from promises.history import Submission

# Lower seeds keep the jobs with which they found the bugs in journal/promise-check.md.
FIRST_SKEWED_JOIN_SEED = 2000
POLICIES = (
    ("adaptive",) * 4
    + ("checkpoint-all",) * 4
    + (
        "lineage",
        "young-daly",
        "checkpoint-only",
        "copies-2",
        "copies-3",
    )
)
WIDE_POLICIES = ("adaptive", "checkpoint-all", "copies-2", "copies-3")


def choose_submission(
    seed: int, generator: random.Random, key: str, output_directory: Path | None
) -> Submission:
    """Further draws from `generator` would change the jobs of existing seeds."""
    configuration = get_configuration(seed)
    if configuration.has_long_tasks:
        return Submission(
            key, "long_tasks", f"s3://output/{key}", "lineage", 1, 5000, time.time()
        )
    kinds = ["ordered", "chain", "nondeterministic", "throwing", "skewed_join"]
    join_weight = 6 if seed >= FIRST_SKEWED_JOIN_SEED else 0
    kind = generator.choices(kinds, [6, 7, 3, 1, join_weight])[0]
    if key == "client0-job1":
        kind = "changed_input"
    output_uri = f"s3://output/{key}"
    if generator.random() < 0.3 and output_directory:
        output_uri = f"file://{output_directory}/{key}"
    submission = Submission(
        key,
        kind,
        output_uri,
        generator.choice(POLICIES),
        generator.choices([1, 2, 3, configuration.worker_count + 1], [9, 6, 4, 1])[0],
        generator.choice([10, 40, 100, 200]),
        time.time(),
    )
    if key.startswith(configuration.large_job_clients):
        submission.kind = configuration.large_job_kind
    if configuration.slow_job_kinds and generator.random() < 0.75:
        submission.kind = generator.choice(configuration.slow_job_kinds)
        submission.delay_millis = generator.choice(configuration.slow_job_delays_millis)
        if submission.delay_millis == 200 and generator.random() < 0.7:
            # Tasks with over 4 s left store and copy their pieces.
            submission.policy = "adaptive"
    if configuration.has_user_faults and generator.random() < 0.09:
        submission.kind = generator.choice(FAILING_JOB_KINDS)
    if submission.kind == "wide":
        submission.delay_millis = 0
        submission.policy = generator.choice(WIDE_POLICIES)
    if configuration.grid_fraction and generator.random() < configuration.grid_fraction:
        submission.policy = "adaptive-grid"
    return submission
