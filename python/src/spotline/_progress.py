"""Shows a job's progress on the standard error, or in a notebook."""

from typing import Any, Self

# A shorter job shows no bar.
_DELAY_SECONDS = 1
_FORMAT = "{desc} {percentage:3.0f}%|{bar}| {elapsed}{postfix}"


class ProgressBar:
    """With `is_enabled=None`, only a terminal or a notebook shows the bar."""

    def __init__(self, is_enabled: bool | None) -> None:
        # In a notebook, this import loads the widgets.
        from tqdm.auto import tqdm

        self._bar = tqdm(
            total=1,
            disable=None if is_enabled is None else not is_enabled,
            delay=_DELAY_SECONDS,
            leave=False,
            miniters=0,
            bar_format=_FORMAT,
        )

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._bar.close()

    def show_message(self, message: str) -> None:
        self._bar.set_description_str(message, refresh=False)
        self._bar.update(0)

    def show_report(self, report: dict[str, Any]) -> None:
        # A stage's task count is unknown until its inputs are complete, so stages weigh equally.
        fractions = [
            min(1, stage["finished_task_count"] / max(1, stage["task_count"]))
            for stage in report["stages"]
            if not stage["unused"]
        ]
        self._bar.n = sum(fractions) / max(1, len(fractions))
        self._bar.set_postfix_str(
            report["stall_reason"] or f"{fractions.count(1)}/{len(fractions)} stages",
            refresh=False,
        )
        self.show_message(f"{report['name']} {report['state']}")
