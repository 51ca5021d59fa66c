"""The checks. Each is a function from a `Timeline` to descriptions of violations."""

from collections.abc import Callable, Iterator

from promises.checks import (
    branches,
    checkpoints,
    commits,
    jobs,
    reports,
    results,
    resumptions,
    times,
)
from promises.checks.timeline import Timeline
from promises.history import History

CHECKS: dict[str, Callable[[Timeline], Iterator[str]]] = {
    "output_bytes": commits.check_output_bytes,
    "output_visibility": commits.check_output_visibility,
    "commit_protocol": commits.check_commit_protocol,
    "output_reservation": commits.check_output_reservation,
    "decision_log": commits.check_decision_log,
    "checkpoint_durability": checkpoints.check_checkpoint_durability,
    "checkpoint_reads": checkpoints.check_checkpoint_reads,
    "checkpoint_retention": checkpoints.check_checkpoint_retention,
    "checkpoint_reports": checkpoints.check_checkpoint_reports,
    "no_rollback": checkpoints.check_no_rollback,
    "submissions": jobs.check_submissions,
    "cancellations": jobs.check_cancellations,
    "final_states": jobs.check_final_states,
    "completion": jobs.check_completion,
    "failover": jobs.check_failover,
    "stalls": reports.check_stalls,
    "store_outages": reports.check_store_outages,
    "accounting": times.check_accounting,
    "monotonic_times": times.check_monotonic_times,
    "resumption": resumptions.check_resumption,
    "retention": resumptions.check_retention,
    "exports": results.check_exports,
    "counters": results.check_counters,
    "failed_branches": branches.check_failed_branches,
    "cache_hits": branches.check_cache_hits,
    "cache_deletions": branches.check_cache_deletions,
    "cleanup": reports.check_cleanup,
    "internal_errors": reports.check_internal_errors,
}


def find_violations(history: History) -> dict[str, list[str]]:
    """Return the violations of each check that has any."""
    timeline = Timeline(history)
    violations = {
        name: list(dict.fromkeys(check(timeline))) for name, check in CHECKS.items()
    }
    return {name: messages for name, messages in violations.items() if messages}
