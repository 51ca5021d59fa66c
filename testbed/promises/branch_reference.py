"""The sheets and inputs of the jobs in BranchJobs.java, and their results computed in memory."""

import gzip
from typing import NamedTuple

from promises.reference import Row, generate_rows

SAMPLE_PREFIX = "mutable/samples/"
PARTITIONS_PER_SAMPLE = 1000
FILE_COUNT = 10
TRUNCATED_FILE_NAME = "truncated.tsv.gz"
# Client 0 replaces its content by that of another file, between two of its jobs.
MUTABLE_FILE_NAME = "mutable.tsv"


class Sample(NamedTuple):
    number: int
    file_name: str
    factor: int = 1
    # The file whose content MUTABLE_FILE_NAME has.
    content_name: str = ""

    def get_name(self) -> str:
        return f"s{self.number}"

    def is_damaged(self) -> bool:
        return self.factor == 0 or self.file_name == TRUNCATED_FILE_NAME


def create_samples(*numbers: int) -> list[Sample]:
    return [Sample(number, f"{number}.tsv") for number in numbers]


DAMAGED_SHEET = [
    *create_samples(0),
    Sample(8, TRUNCATED_FILE_NAME),
    *create_samples(1, 4),
    Sample(9, "9.tsv", 0),
    *create_samples(7),
]
SHEETS = {
    "branches_first": create_samples(0, 1, 2, 3, 4, 5),
    # Another order, a new sample, one with another file, and one with another captured value.
    "branches_edited": [
        *create_samples(5, 3, 6, 0),
        Sample(1, "8.tsv"),
        Sample(2, "2.tsv", 3),
    ],
    "branches_damaged": DAMAGED_SHEET,
    "branches_excess": DAMAGED_SHEET,
    "branches_intact": [sample for sample in DAMAGED_SHEET if not sample.is_damaged()],
    **{
        f"branches_mutable_{number}": [
            *create_samples(0, 3, 4),
            Sample(6, MUTABLE_FILE_NAME, 1, f"{number}.tsv"),
        ]
        for number in (6, 7)
    },
}
MUTABLE_JOB_KINDS = tuple(kind for kind in SHEETS if "mutable" in kind)
MAX_FAILED_BRANCH_COUNTS = {"branches_damaged": 2, "branches_excess": 1}


def format_sheet(kind: str) -> str:
    return ",".join(
        f"{sample.number}:{sample.file_name}:{sample.factor}" for sample in SHEETS[kind]
    )


def list_file_rows(file_name: str) -> list[Row]:
    return generate_rows()[int(file_name.split(".")[0]) :: FILE_COUNT]


def format_file(file_name: str) -> bytes:
    if file_name == TRUNCATED_FILE_NAME:
        return gzip.compress(format_file("8.tsv"))[:-5000]
    return b"".join(row.format_input_line() for row in list_file_rows(file_name))


def list_file_names() -> list[str]:
    return [TRUNCATED_FILE_NAME, *(f"{number}.tsv" for number in range(FILE_COUNT))]


def compute_rows(sample: Sample) -> list[Row]:
    return sorted(
        row._replace(key=row.key * sample.factor + row.key % 7)
        for row in list_file_rows(sample.content_name or sample.file_name)
    )


def list_accepted_samples(kind: str) -> list[Sample]:
    return [sample for sample in SHEETS[kind] if not sample.is_damaged()]


def find_wrong_branch_files(kind: str, contents: dict[str, bytes]) -> list[str]:
    """Compare the lines of each directory, in the order of its part files."""
    expected: dict[str, list[str]] = {"cohort": []}
    for sample in list_accepted_samples(kind):
        rows = compute_rows(sample)
        expected[f"samples/{sample.get_name()}"] = [row.format_line() for row in rows]
        expected["cohort"] += [row.format_line() for row in rows if row.id % 3 == 0]
    actual: dict[str, list[str]] = {}
    for name, content in sorted(contents.items()):
        lines = content.decode(errors="replace").splitlines()
        actual.setdefault(name.rpartition("/")[0], []).extend(lines)
    return [
        f"directory={name} differs from the reference"
        for name in sorted(expected.keys() | actual.keys())
        if expected.get(name) != actual.get(name)
    ]
