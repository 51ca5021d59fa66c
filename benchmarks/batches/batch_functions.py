"""The functions that both engines run."""

# mypy: disable-error-code="import-not-found, import-untyped"

from typing import Any

import numpy
import pyarrow
import pyarrow.compute


def score_points(batch: Any) -> Any:
    x, y = batch["x"].to_numpy(), batch["y"].to_numpy()
    score = numpy.sqrt(x * x + y * y) * numpy.log1p(x)
    return pyarrow.record_batch({"id": batch["id"], "score": score})


def score_reads(batch: Any) -> Any:
    bases = batch["bases"]
    counts = [pyarrow.compute.count_substring(bases, base).to_numpy() for base in "GC"]
    score = (counts[0] + counts[1]) / pyarrow.compute.binary_length(bases).to_numpy()
    return pyarrow.record_batch({"name": batch["name"], "score": score})
