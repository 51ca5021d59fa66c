"""The checks of checkpoints, failovers and cleanups also apply to branches."""

from promises.branch_plans import expand_branches
from promises.checks import find_violations
from promises.history import (
    CACHE_PREFIX,
    Call,
    Fault,
    History,
    Json,
    ProcessEvent,
    Settings,
    TaskEvent,
)
from promises.test_checks import HistoryTestCase

# Stage 0 is shared, 1 and 2 are templates, and 3 gathers. The branch s0 has 4 and 5, and s1 has 6 and 7.
GRAPH: Json = {
    "stages": [
        {"operator_names": ["table"]},
        {"operator_names": ["probe-read"], "is_template": True},
        {"operator_names": ["probe-sorted"], "is_template": True},
        {"operator_names": ["probe-cohort"], "gather": {}},
    ],
    "scatters": [{"branch_count": 2, "shared_stage_indexes": [0]}],
    "branches": [{"name": "s0"}, {"name": "s1"}],
    "branch_shapes": [
        {
            "stages": [
                {"template_index": 1, "inputs": [{"stage_index": -1}]},
                {"template_index": 2, "inputs": [{}]},
            ],
            "gathered_stage_indexes": [1],
        }
    ],
}


class BranchCheckTest(HistoryTestCase):
    """The shared stage is saved at 13, and the stages of both branches at 13.2 and 13.4."""

    def setUp(self) -> None:
        super().setUp()
        self.stages[:] = GRAPH["stages"]
        self.submission.kind = "branches_damaged"
        self.final_report["branch_counts"] = {}
        self.decisions[0].records[0]["cache_generation"] = 0
        settings = History(self.events).select_events(Settings)[0]
        settings.branch_stages[self.submission.kind] = expand_branches(GRAPH)
        settings.expected_files.update(branches_damaged={}, branches_intact={})
        del self.events[-4:], self.decisions[-2:]
        self.add_decision(13.2, kind="saved", stage=4, object_ids=[])
        self.add_decision(13.4, kind="saved", stage=7, object_ids=[])
        self.add_decision(13.5, kind="released", stage=0)
        self.deletion.start, self.deletion.end = 13.6, 13.7

    def assert_no_violation(self, check_name: str) -> None:
        self.assertNotIn(check_name, find_violations(History(self.events)))

    def test_accepts_release_that_every_branch_covers(self) -> None:
        self.assert_no_violation("checkpoint_retention")

    def test_rejects_release_that_one_branch_does_not_cover(self) -> None:
        self.decisions[-2].records.clear()
        self.assert_violation("checkpoint_retention", "while it was needed")

    def test_accepts_release_after_the_exclusion_of_the_other_branch(self) -> None:
        self.decisions[-2].records[0].update(kind="branch_failed", name="s1")
        self.assert_no_violation("checkpoint_retention")

    def test_accepts_release_if_the_cache_has_the_other_branch(self) -> None:
        self.decisions[-2].records.clear()
        self.decisions[0].records[0]["found_branch_indexes"] = [1]
        self.assert_no_violation("checkpoint_retention")

    def add_cache_damage(self, time: float, *paths: str) -> None:
        self.submission.cache_name = "a"
        targets = [CACHE_PREFIX + path for path in paths]
        self.events.append(Fault("cache_damage", time, targets))

    def test_rejects_release_before_a_found_branch_runs(self) -> None:
        self.decisions[-2].records.clear()
        self.decisions[0].records[0]["found_branch_indexes"] = [1]
        self.events.append(
            TaskEvent("job", "probe-read", 1000, "start", 14, "worker0-1")
        )
        self.assert_violation("checkpoint_retention", "while it was needed")
        self.add_cache_damage(9, "a/0/data/1-2/0/0-3")
        self.assert_no_violation("checkpoint_retention")

    def test_excuses_only_as_many_misses_as_entries_were_damaged(self) -> None:
        self.final_report["cache_misses"] = [{"reason": "damaged", "branch_count": 2}]
        self.add_cache_damage(9, "a/0/data/1-2/0/0-3", "a/0/entries/1-2-7")
        self.add_cache_damage(9, "a/1/entries/4-5-7", "b/0/entries/6-7-7")
        self.add_cache_damage(99, "a/0/entries/8-9-7")
        self.assert_violation(
            "cache_hits", "found 2 damaged entries, expected at most 1"
        )
        self.add_cache_damage(9, "a/0/entries/8-9-7")
        messages = find_violations(History(self.events)).get("cache_hits", [])
        self.assertNotIn("damaged entries", str(messages))

    def test_excuses_corruption_only_after_damage_to_the_own_cache(self) -> None:
        self.final_report["corrupt_checkpoint_partition_count"] = 1
        self.add_cache_damage(9, "b/0/data/1-2/0/0-3")
        self.events.append(Fault("partition_corruption", 99, ["worker0-1"]))
        self.assert_violation("internal_errors", "reports corrupt data")
        self.add_cache_damage(9, "a/0/data/1-2/0/0-3")
        self.assert_no_violation("internal_errors")

    def test_excuses_unlogged_deletion_only_if_damage_can_have_emptied_it(self) -> None:
        self.events.append(
            Call("delete_cache", "", "leader", 30, 31, 200, reply={"name": "a"})
        )
        self.add_cache_damage(9, "a/0/data/1-2/0/0-3", "b/0/uses/4")
        self.add_cache_damage(32, "a/0/uses/4")
        self.assert_violation("cache_deletions", "before it was logged")
        self.add_cache_damage(29, "a/0/uses/4")
        self.assert_no_violation("cache_deletions")

    def test_rejects_rollback_of_a_branch(self) -> None:
        self.events.append(ProcessEvent("worker1-2", "start", 14))
        event = TaskEvent("job", "probe-sorted", 0, "start", 15, "worker1-2")
        self.events.append(event)
        self.assert_no_violation("no_rollback")
        event.partition_index = 1000
        self.assert_violation("no_rollback", "stage=7 was saved or covered")

    def test_rejects_work_lost_in_failover_beside_failing_branches(self) -> None:
        self.assert_violation(
            "failover",
            "ran again",
            Fault("coordinator_kill", 12),
            TaskEvent("job", "probe-read", 0, "start", 15, "worker0-1"),
        )

    def test_rejects_unfinished_upload_in_a_cache(self) -> None:
        self.final_state.unfinished_uploads.append("cluster/state/caches/a/0/data/b")
        self.assert_violation("cleanup", "after the collection of caches")
