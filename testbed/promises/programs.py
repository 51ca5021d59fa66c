"""Random programs that combine features. The kind of a job determines its program.

ProgramJob.java runs a program as a jar, program_queries.py as SQL, and program_reference.py in memory.
"""

import random
from typing import NamedTuple

JAR_KIND = "random_jar"
QUERY_KIND = "random_query"
# A query that reads the output of the jar job with the same identifier.
CHAINED_QUERY_KIND = "random_chained_query"
PROGRAMS_PER_SEED = 3
VARIANTS_PER_PROGRAM = 3
SAMPLE_URI = "s3://samples/"
# The only sample that is split, and the only damaged one.
LARGE_SAMPLE = "large"
TRUNCATED_SAMPLE = "truncated"
GLOBS_BY_SAMPLE = {
    "plain0": "plain0.csv",
    "plain1": "plain1.csv",
    "plain2": "plain2.csv",
    "compressed": "compressed.csv.gz",
    "lanes": "lane*",
    LARGE_SAMPLE: "large.csv.gz",
    TRUNCATED_SAMPLE: "truncated.csv.gz",
}
SMALL_SAMPLES = tuple(GLOBS_BY_SAMPLE)[:-2]
TABLE_NAMES = ("weights0.csv", "weights1.csv")
BROADCAST_STEPS = ("lookup", "broadcast_join")
QUERY_STEPS = (
    *("add", "filter", "rekey", "skew", "duplicate"),
    *("lookup", "join", "semi_join", "python"),
    *("group", "sum", "distinct", "rank"),
)
JAR_STEPS = (
    *QUERY_STEPS,
    *("delay", "broadcast_join", "repartition", "command", "key_command"),
)


class Step(NamedTuple):
    name: str
    parameter: int


class Program(NamedTuple):
    """Applies `sample_steps` to each sample, and `cohort_steps` to the rows of all."""

    samples: tuple[str, ...]
    table_name: str
    sample_steps: tuple[Step, ...]
    cohort_steps: tuple[Step, ...]
    # The following apply only to a jar.
    has_branches: bool = False
    # readCsv or readText.
    reader: str = ""
    # Of each sample's rows: parts, file or gzip_file.
    sink: str = ""
    partitions_tables: bool = False
    # Each sample reads the table again, so few workers have its copy before a division.
    has_table_per_sample: bool = False

    def list_intact_samples(self) -> list[str]:
        return [sample for sample in self.samples if sample != TRUNCATED_SAMPLE]


def format_kind(prefix: str, seed: int, index: int, variant: int = 0) -> str:
    return f"{prefix}:{seed}-{index}-{variant}"


def get_kind_prefix(kind: str) -> str:
    return kind.partition(":")[0]


def replace_kind_prefix(kind: str, prefix: str) -> str:
    return f"{prefix}:{kind.partition(':')[2]}"


def is_program(kind: str) -> bool:
    return get_kind_prefix(kind) in (JAR_KIND, QUERY_KIND, CHAINED_QUERY_KIND)


def choose_steps(
    generator: random.Random, names: tuple[str, ...], count: int
) -> list[Step]:
    return [
        Step(generator.choice(names), generator.randint(3, 50)) for _ in range(count)
    ]


def generate_jar_program(seed: int, index: int, variant: int) -> Program:
    """Program 0 has a side input in the stage that reads LARGE_SAMPLE, and program 1 a command.

    Variants differ in their samples and their table, so a cache has some of their branches.
    """
    generator = random.Random(f"{seed}-{index}")
    sample_steps = choose_steps(generator, JAR_STEPS, generator.randint(1, 3))
    required_samples = []
    if index == 0:
        sample_steps[:1] = [
            Step("delay", 50),
            *choose_steps(generator, BROADCAST_STEPS, 1),
        ]
    elif index == 1:
        sample_steps.insert(generator.randint(0, len(sample_steps)), Step("command", 3))
    if index == 0 or generator.random() < 0.2:
        required_samples.append(LARGE_SAMPLE)
    has_branches = index < 2 or generator.random() < 0.5
    if has_branches and generator.random() < 0.25:
        required_samples.append(TRUNCATED_SAMPLE)
    variant_generator = random.Random(f"{seed}-{index}-{variant}")
    samples = required_samples + variant_generator.sample(SMALL_SAMPLES, 3)
    variant_generator.shuffle(samples)
    return Program(
        tuple(samples),
        variant_generator.choices(TABLE_NAMES, [4, 1])[0],
        tuple(sample_steps),
        tuple(choose_steps(generator, JAR_STEPS, generator.randint(0, 3))),
        has_branches,
        generator.choice(["readCsv", "readText"]),
        generator.choice(["parts", "file", "gzip_file"]),
        index > 0 and generator.random() < 0.3,
        index == 0 or generator.random() < 0.3,
    )


def generate_program(kind: str) -> Program:
    prefix, identifier = kind.split(":")
    if prefix == JAR_KIND:
        return generate_jar_program(*map(int, identifier.split("-")))
    generator = random.Random(kind)
    samples = generator.sample([*SMALL_SAMPLES, LARGE_SAMPLE], generator.randint(1, 2))
    cohort_steps = choose_steps(generator, QUERY_STEPS, generator.randint(1, 3))
    if generator.random() < 0.4:
        cohort_steps.insert(generator.randint(0, len(cohort_steps)), Step("python", 3))
    return Program(
        tuple(samples) if prefix == QUERY_KIND else (),
        generator.choice(TABLE_NAMES),
        tuple(choose_steps(generator, QUERY_STEPS, generator.randint(0, 2))),
        tuple(cohort_steps),
    )
