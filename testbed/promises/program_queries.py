"""Translates a program of programs.py into SQL."""

from promises.program_reference import GENE_COUNT
from promises.programs import GLOBS_BY_SAMPLE, SAMPLE_URI, Program, Step
from promises.reference import MODULUS


def format_mixed_rows(addend: object) -> str:
    return f"SELECT r.gene, (score * 31 + {addend}) % {MODULUS} AS score"


def format_step(step: Step, rows: str) -> str:
    """`rows` names a view with the columns gene and score."""
    source = f"FROM {rows} r"
    table = "weights w ON r.gene = w.gene"
    return {
        "add": f"{format_mixed_rows(step.parameter)} {source}",
        "filter": f"SELECT * {source} WHERE (gene + score) % {step.parameter} <> 0",
        "rekey": f"SELECT score % {GENE_COUNT} AS gene, score {source}",
        "skew": f"SELECT CASE WHEN score % 10 < 6 THEN 0 ELSE gene END AS gene, score {source}",
        "duplicate": f"SELECT * {source} UNION ALL {format_mixed_rows(step.parameter)} {source}",
        "lookup": f"{format_mixed_rows('coalesce(weight, 0)')} {source} LEFT JOIN {table}",
        "join": f"{format_mixed_rows('weight')} {source} JOIN {table}",
        "semi_join": f"SELECT * {source} WHERE gene IN (SELECT gene FROM weights)",
        "python": f"SELECT * FROM map_batches((SELECT * {source}), 'batch_function:mix_scores', "
        + "schema => 'gene BIGINT, score BIGINT', python => $python, batch_rows => 1000, "
        + f"side_files => '{SAMPLE_URI}batch_function.py')",
        "group": f"{format_mixed_rows('CAST(sum(score) OVER (PARTITION BY gene) AS BIGINT)')} {source}",
        "sum": f"SELECT gene, CAST(sum(score) AS BIGINT) % {MODULUS} AS score {source} GROUP BY gene",
        "distinct": f"SELECT DISTINCT gene, score % {step.parameter} AS score {source}",
        "rank": f"{format_mixed_rows('row_number() OVER (ORDER BY score, gene) - 1')} {source}",
    }[step.name]


def format_script(program: Program, input_uri: str) -> str:
    """A program without samples reads the output `cohort` of the job at `input_uri`."""
    statements = [
        f"CREATE VIEW weights AS SELECT * FROM read_csv('{SAMPLE_URI}{program.table_name}')"
    ]

    def add_view(query: str) -> str:
        name = f"view{len(statements)}"
        statements.append(f"CREATE VIEW {name} AS {query}")
        return name

    def add_steps(query: str, steps: tuple[Step, ...]) -> str:
        name = add_view(query)
        for step in steps:
            name = add_view(format_step(step, name))
        return f"SELECT * FROM {name}"

    globs = [SAMPLE_URI + GLOBS_BY_SAMPLE[sample] for sample in program.samples]
    columns = "CAST(gene AS BIGINT) AS gene, CAST(score AS BIGINT) AS score"
    queries = [
        add_steps(
            f"SELECT {columns} FROM read_csv('{glob}', header => true)",
            program.sample_steps,
        )
        for glob in globs or [f"{input_uri}/cohort/*"]
    ]
    cohort = add_steps(" UNION ALL ".join(queries), program.cohort_steps)
    return ";\n".join(
        [*statements, f"COPY ({cohort}) TO 'cohort' (FORMAT csv, HEADER)"]
    )
