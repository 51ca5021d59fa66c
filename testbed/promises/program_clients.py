"""Clients that run the random programs of programs.py. Workers plan these jobs."""

import os
import random
import time

from promises.clients import Clients
from promises.history import FAULT_FREE_KEY_PREFIX, Json, Submission
from promises.program_queries import format_script
from promises.programs import (
    CHAINED_QUERY_KIND,
    GLOBS_BY_SAMPLE,
    JAR_KIND,
    PROGRAMS_PER_SEED,
    QUERY_KIND,
    SAMPLE_URI,
    TRUNCATED_SAMPLE,
    VARIANTS_PER_PROGRAM,
    Program,
    Step,
    format_kind,
    generate_program,
    get_kind_prefix,
    is_program,
    replace_kind_prefix,
)

CACHE_NAME = "shared"


def find_interpreter() -> str:
    if interpreter := os.environ.get("SPOTLINE_TEST_PYTHON"):
        return interpreter
    raise RuntimeError("set SPOTLINE_TEST_PYTHON to an interpreter that has pyarrow")


def format_steps(steps: tuple[Step, ...]) -> str:
    return ",".join(f"{step.name}:{step.parameter}" for step in steps)


def format_arguments(program: Program) -> dict[str, str]:
    return {
        "input": SAMPLE_URI,
        "sheet": ",".join(
            f"{name}:{GLOBS_BY_SAMPLE[name]}" for name in program.samples
        ),
        "table": program.table_name,
        "sample_steps": format_steps(program.sample_steps),
        "cohort_steps": format_steps(program.cohort_steps),
        "has_branches": str(program.has_branches),
        "reader": program.reader,
        "sink": program.sink,
        "partitions_tables": str(program.partitions_tables),
        "has_table_per_sample": str(program.has_table_per_sample),
        "python": find_interpreter(),
    }


class ProgramClients(Clients):
    def create_request(self, submission: Submission, jar_sha256: str) -> Json:
        if not is_program(submission.kind):
            return super().create_request(submission, jar_sha256)
        program = generate_program(submission.kind)
        if get_kind_prefix(submission.kind) != JAR_KIND:
            return {
                "sql": {"text": format_script(program, submission.input_uri)},
                "arguments": {"python": find_interpreter()},
            }
        return {
            "jar_sha256": jar_sha256,
            "class_name": "promises.ProgramJob",
            "arguments": format_arguments(program),
            "options": {
                "max_failed_branch_count": program.samples.count(TRUNCATED_SAMPLE)
            },
        }

    def choose_program_submission(
        self, generator: random.Random, key: str, kind: str
    ) -> Submission:
        submission = self.choose_submission(generator, key)
        submission.kind = kind
        # The length of a path must not matter.
        submission.output_uri += "x" * random.Random(f"{self.seed}{key}").randrange(80)
        submission.min_worker_count = 1
        submission.delay_millis = 0
        is_first = key.endswith("program0")
        if generate_program(kind).has_branches and (
            is_first or generator.random() < 0.7
        ):
            submission.cache_name = CACHE_NAME
        return submission

    def run_client(self, client_index: int) -> None:
        """Each client starts with another jar program. A query can read a jar job's output."""
        api = self.create_api_client()
        job_index = 0
        while self.accepts_new_jobs:
            key = f"client{client_index}-program{job_index}"
            generator = random.Random(f"{self.seed}-{key}")
            kind = format_kind(
                JAR_KIND,
                self.seed,
                (client_index + job_index) % PROGRAMS_PER_SEED,
                generator.randrange(VARIANTS_PER_PROGRAM),
            )
            job_index += 1
            submission = self.choose_program_submission(generator, key, kind)
            state = self.run_job(api, generator, submission)
            if self.accepts_new_jobs and generator.random() < 0.6:
                prefix = QUERY_KIND
                if state == "completed" and generator.random() < 0.5:
                    prefix = CHAINED_QUERY_KIND
                query = self.choose_program_submission(
                    generator, f"{key}-query", replace_kind_prefix(kind, prefix)
                )
                query.input_uri = submission.output_uri
                self.run_job(api, generator, query)

    def run_fault_free_jobs(self) -> None:
        """Run program 0 without a cache, where idle workers divide it, and each cached job again."""
        api = self.create_api_client()
        # The latest variant of each program.
        cached_kinds = {
            submission.kind.rpartition("-")[0]: submission.kind
            for submission in self.submissions.values()
            if submission.cache_name
        }
        jobs = [(format_kind(JAR_KIND, self.seed, 0), "")]
        jobs += [(kind, CACHE_NAME) for kind in cached_kinds.values()]
        for index, (kind, cache_name) in enumerate(jobs):
            self.start_fault_free_period()
            key = f"{FAULT_FREE_KEY_PREFIX}program{index}"
            submission = Submission(
                key, kind, f"s3://output/{key}", "adaptive", 1, 0, time.time()
            )
            submission.cache_name = cache_name
            if job_id := self.submit_job(api, submission):
                self.follow_job(api, job_id)
