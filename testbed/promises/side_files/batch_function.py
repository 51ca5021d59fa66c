"""The batch function of the step `python`. Workers import it as a side file."""

import select
from collections.abc import Iterator
from typing import Any


def mix_scores(batch: Any) -> Iterator[dict[str, list[int]]]:
    """Return the rows in two halves, so that a kill can truncate the result."""
    genes, scores = batch["gene"].to_pylist(), batch["score"].to_pylist()
    scores = [
        (score * 31 + gene) % 1_000_003
        for gene, score in zip(genes, scores, strict=True)
    ]
    middle = len(genes) // 2
    yield {"gene": genes[:middle], "score": scores[:middle]}
    # time.sleep fails under libfaketime.
    select.select([], [], [], 0.1)
    yield {"gene": genes[middle:], "score": scores[middle:]}
