"""Clients that run jobs with branches through shared caches, and delete those."""

import contextlib
import random
import time

from promises.api_client import ApiClient
from promises.branch_reference import (
    MUTABLE_FILE_NAME,
    MUTABLE_JOB_KINDS,
    SAMPLE_PREFIX,
    SHEETS,
    format_file,
    list_file_names,
)
from promises.clients import Clients
from promises.history import FAULT_FREE_KEY_PREFIX, Submission

CACHE_NAMES = ("shared", "shared", "shared", "other", "")
COMMON_KINDS = ("first", "first", "edited", "edited", "damaged", "damaged", "excess")


class CachingClients(Clients):
    def write_file(self, file_name: str, content_name: str) -> None:
        while not self.is_expired():
            with contextlib.suppress(OSError):
                self.store.send_request(
                    "PUT", SAMPLE_PREFIX + file_name, body=format_file(content_name)
                )
                return
            time.sleep(0.1)

    def wait_for_cluster(self) -> None:
        super().wait_for_cluster()
        for file_name in list_file_names():
            self.write_file(file_name, file_name)

    def submit_job(
        self, api: ApiClient, submission: Submission, jar_variant: int = 0
    ) -> str:
        if (
            submission.kind in MUTABLE_JOB_KINDS
            and submission.key not in self.submissions
        ):
            self.write_file(MUTABLE_FILE_NAME, SHEETS[submission.kind][-1].content_name)
        return super().submit_job(api, submission, jar_variant)

    def run_client(self, client_index: int) -> None:
        api = self.create_api_client()
        job_index = 0
        while self.accepts_new_jobs:
            key = f"client{client_index}-night{job_index}"
            job_index += 1
            generator = random.Random(f"{self.seed}-{key}")
            submission = self.choose_submission(generator, key)
            submission.kind = f"branches_{generator.choice(COMMON_KINDS)}"
            if client_index == 0 and generator.random() < 0.6:
                submission.kind = generator.choice(MUTABLE_JOB_KINDS)
            submission.min_worker_count = 1
            submission.delay_millis = generator.choice([10, 40, 100])
            submission.cache_name = generator.choice(CACHE_NAMES)
            self.run_job(api, generator, submission)
            if submission.cache_name and generator.random() < 0.25:
                route = f"DELETE /v1/caches/{submission.cache_name}"
                api.retry_call(self.is_expired, "delete_cache", route)

    def run_fault_free_jobs(self) -> None:
        """With a new cache, run the same night twice, and two nights between which a file changes."""
        api = self.create_api_client()
        for index, kind in enumerate(2 * ["branches_first"] + [*MUTABLE_JOB_KINDS]):
            self.start_fault_free_period()
            key = f"{FAULT_FREE_KEY_PREFIX}night{index}"
            submission = Submission(
                key,
                kind,
                f"s3://output/{key}",
                "adaptive",
                1,
                10,
                time.time(),
                cache_name="fault-free",
            )
            if job_id := self.submit_job(api, submission):
                self.follow_job(api, job_id)
