"""The cluster, the additional job and the additional faults that a seed selects."""

from dataclasses import dataclass, replace
from typing import NamedTuple

from promises.branch_reference import SHEETS
from promises.counting_reference import (
    FAILING_RESUMABLE_JOB_KINDS,
    KEY_OFFSETS,
    UNEVEN_JOB_KINDS,
)
from promises.reference import (
    SHUFFLE_JOB_KINDS,
    SLOW_JOB_KINDS,
    STATE_CHANGING_JOB_KINDS,
    VARYING_JOB_KINDS,
)
from promises.workload import COMMON_JOB_KINDS, DETERMINISTIC_JOB_KINDS

PIPE_JOB_KINDS = tuple(kind for kind in SLOW_JOB_KINDS if "pipe" in kind)
FAILING_JOB_KINDS = ("exiting", "killed", "salted")


class JobGroup(NamedTuple):
    """Jobs that run together. With delay_millis=200, their attempts store pieces as they go."""

    kinds: tuple[str, ...]
    delay_millis: int


@dataclass(frozen=True)
class Configuration:
    coordinator_count: int = 3
    worker_count: int = 4
    client_count: int = 3
    large_job_kind: str = ""
    # The clients that submit only jobs of `large_job_kind`.
    large_job_clients: tuple[str, ...] = ()
    disk_size: str = "1g"
    worker_disk_budget: str = "400m"
    has_directory_store: bool = False
    # The store and the coordinators have disks that can lose power. Only `fault_names` apply.
    has_ext4_disks: bool = False
    has_nested_outputs: bool = False
    # Three quarters of the jobs have these kinds. A repeated kind is chosen more often.
    slow_job_kinds: tuple[str, ...] = ()
    slow_job_delays_millis: tuple[int, ...] = (10, 20, 40, 40, 100, 200)
    # The slow kinds that are compared with a failure-free run.
    baseline_kinds: tuple[str, ...] = ()
    # Some of these groups run after all faults and other jobs, one group at a time.
    fault_free_groups: tuple[JobGroup, ...] = ()
    # The fraction of jobs that have the policy adaptive-grid, which stripes every shuffle.
    grid_fraction: float = 0
    # Workers get no --port.
    has_default_ports: bool = False
    # Each coordinator and worker has another locale, time zone and default charset.
    has_mixed_locales: bool = False
    # Jobs that crash every worker that runs them, and a user who moves outputs.
    has_user_faults: bool = False
    # Two clients resume jobs, and all export their outputs.
    has_retention: bool = False
    # All jobs have branches, and most have a cache.
    has_branches: bool = False
    # All jobs are random combinations of features.
    has_programs: bool = False
    # On a slow machine, the faults continue until this many jobs have ended.
    min_job_count: int = 0
    # The last worker's, for the whole run: missing_program, wrong_secret or wrong_endpoint.
    misconfiguration: str = ""
    # Faults of `ExtendedFaults`. A repeated name is chosen more often.
    fault_names: tuple[str, ...] = ()
    # One job at a time and one of `fault_names`, so the bounds on compute time have little slack.
    has_long_tasks: bool = False


# By the seed's thousands. All other seeds have the default configuration.
CONFIGURATIONS = {
    6: Configuration(
        coordinator_count=5,
        fault_names=("multiple_empty_disks", "long_store_outage"),
    ),
    7: Configuration(
        large_job_kind="large_objects",
        large_job_clients=("client1", "client2"),
        disk_size="3g",
        fault_names=("multipart_step_fault", "multipart_transfer_fault") * 2,
    ),
    8: Configuration(large_job_kind="wide", large_job_clients=("client1",)),
    9: Configuration(has_nested_outputs=True, fault_names=("long_store_outage",)),
    10: Configuration(has_directory_store=True, has_nested_outputs=True),
    11: Configuration(
        slow_job_kinds=SLOW_JOB_KINDS + PIPE_JOB_KINDS,
        baseline_kinds=SLOW_JOB_KINDS,
        has_user_faults=True,
        fault_names=("task_crash", "hanging_command"),
    ),
    12: Configuration(
        slow_job_kinds=VARYING_JOB_KINDS + ("nan_bits",) * 2,
        slow_job_delays_millis=(10, 20, 40, 40, 100),
        baseline_kinds=("nan_bits",),
        grid_fraction=0.4,
        fault_free_groups=tuple(
            JobGroup((kind,), delay_millis)
            for kind in (*VARYING_JOB_KINDS, "nan_bits")
            for delay_millis in (20, 40, 40, 200)
        ),
        has_default_ports=True,
        fault_names=("task_crash",),
    ),
    13: Configuration(
        slow_job_kinds=("default_formats",) * 4
        + STATE_CHANGING_JOB_KINDS
        + ("slow_pipe_sums",) * 2,
        slow_job_delays_millis=(10, 20, 40),
        baseline_kinds=("default_formats", "slow_pipe_sums"),
        fault_free_groups=(
            JobGroup(("default_formats", "changed_defaults"), 40),
            JobGroup(("default_formats", "restored_defaults"), 40),
            JobGroup(("default_formats", "reflected_defaults"), 200),
        ),
        has_default_ports=True,
        has_mixed_locales=True,
        fault_names=("task_crash",),
    ),
    14: Configuration(
        worker_count=9,
        slow_job_kinds=SHUFFLE_JOB_KINDS,
        slow_job_delays_millis=(20, 40, 40, 100),
        baseline_kinds=SHUFFLE_JOB_KINDS,
        grid_fraction=0.8,
        has_default_ports=True,
        fault_names=(
            "worker_kill",
            "worker_pause",
            "coordinator_kill",
            "full_disk",
            "worker_file_damage",
            "worker_store_partition",
            "correlated_loss",
            "fleet_resize",
        ),
    ),
    15: Configuration(
        baseline_kinds=tuple(KEY_OFFSETS),
        grid_fraction=0.2,
        has_default_ports=True,
        has_retention=True,
        fault_names=("export_step_fault", "export_step_fault", "coordinator_kill"),
    ),
    16: Configuration(
        worker_count=9,
        slow_job_kinds=UNEVEN_JOB_KINDS,
        slow_job_delays_millis=(5, 10, 20, 40),
        baseline_kinds=UNEVEN_JOB_KINDS,
        grid_fraction=0.8,
        has_default_ports=True,
        fault_names=(
            "worker_kill",
            "worker_pause",
            "coordinator_kill",
            "worker_file_damage",
            "correlated_loss",
            "fleet_resize",
        ),
    ),
    17: Configuration(
        worker_count=8,
        worker_disk_budget="8m",
        slow_job_kinds=SHUFFLE_JOB_KINDS,
        slow_job_delays_millis=(20, 40, 40, 100),
        baseline_kinds=SHUFFLE_JOB_KINDS,
        grid_fraction=0.5,
        has_default_ports=True,
        fault_names=("half_fleet_and_leader_loss",) * 8,
    ),
    18: Configuration(
        worker_count=1,
        client_count=1,
        baseline_kinds=("long_tasks",),
        has_default_ports=True,
        has_long_tasks=True,
        fault_names=(
            "worker_timeouts",
            "leaderless_rebuild",
            "upload_delay",
            "leaderless_worker_loss",
        ),
    ),
    19: Configuration(fault_names=("all_empty_disks",) * 4),
    20: Configuration(fault_names=("output_damage",) * 6),
    21: Configuration(
        worker_count=2,
        client_count=2,
        disk_size="4g",
        has_ext4_disks=True,
        fault_names=("power_loss",) * 6 + ("site_power_loss", "coordinator_pause"),
    ),
    23: Configuration(
        baseline_kinds=tuple(kind for kind in SHEETS if kind != "branches_excess"),
        has_branches=True,
        fault_names=("worker_kill", "coordinator_kill", "cache_step_fault"),
    ),
    24: Configuration(
        has_default_ports=True,
        has_programs=True,
        min_job_count=10,
        fault_names=("command_signal", "silent_cache_damage"),
    ),
}


def get_range_configuration(seed: int) -> Configuration:
    return CONFIGURATIONS.get(seed // 1000, Configuration())


def has_only_coordinator_kills(seed: int) -> bool:
    """Only in such a run can the loss of work in a failover be detected."""
    configuration = get_range_configuration(seed)
    return seed % 20 == 19 and not (
        configuration.has_ext4_disks or configuration.has_programs
    )


def get_configuration(seed: int) -> Configuration:
    configuration = get_range_configuration(seed)
    if configuration.has_ext4_disks:
        return replace(
            configuration,
            coordinator_count=(3, 3, 3, 5, 1)[seed % 5],
            has_directory_store=seed % 2 == 1,
        )
    if configuration.large_job_kind == "wide" and seed % 2 == 0:
        # Without evictions, one checkpoint makes over 25,000 copies obsolete.
        return replace(configuration, disk_size="3g", worker_disk_budget="2g")
    if has_only_coordinator_kills(seed):
        # A replaced JVM, like any other loss of a worker, rightly repeats tasks.
        kinds = configuration.slow_job_kinds
        return replace(
            configuration,
            has_user_faults=False,
            fault_free_groups=(),
            slow_job_kinds=tuple(
                kind for kind in kinds if kind not in STATE_CHANGING_JOB_KINDS
            ),
        )
    if configuration.has_long_tasks:
        name = configuration.fault_names[seed % len(configuration.fault_names)]
        worker_count = 2 if name == "leaderless_worker_loss" else 1
        return replace(configuration, worker_count=worker_count, fault_names=(name,))
    if configuration.has_retention and seed % 1000 >= 500:
        return replace(
            configuration, fault_names=configuration.fault_names + ("clock_step",) * 4
        )
    if configuration.has_branches:
        names = [(), ("cache_damage",) * 4, ("all_empty_disks",), ("recovery",)]
        return replace(
            configuration, fault_names=configuration.fault_names + names[seed % 4]
        )
    if configuration.has_user_faults:
        misconfigurations = ("", "missing_program", "", "wrong_secret", "")
        return replace(configuration, misconfiguration=misconfigurations[seed % 5])
    if configuration.has_mixed_locales and seed % 2 == 1:
        return replace(
            configuration,
            slow_job_kinds=configuration.slow_job_kinds + ("slow_pipe_sums",) * 4,
            misconfiguration="missing_program",
            fault_names=configuration.fault_names + ("broken_worker_restarts",) * 3,
        )
    if configuration.has_mixed_locales and seed % 4 == 0:
        # Only another job can then be the cause of other formats.
        return replace(configuration, has_mixed_locales=False)
    if "worker_store_partition" in configuration.fault_names:
        misconfigurations = ("", "wrong_endpoint", "", "wrong_secret", "")
        return replace(configuration, misconfiguration=misconfigurations[seed % 5])
    return configuration


def list_baseline_kinds(configuration: Configuration) -> tuple[str, ...]:
    """Return the kinds of job whose failure-free results `configuration` adds."""
    if configuration.large_job_kind:
        return (configuration.large_job_kind,)
    return configuration.baseline_kinds or DETERMINISTIC_JOB_KINDS


def list_job_kinds(configuration: Configuration) -> set[str]:
    """Return the kinds of job that a run with `configuration` can submit."""
    return {
        *COMMON_JOB_KINDS,
        *list_baseline_kinds(configuration),
        *configuration.slow_job_kinds,
        *(FAILING_JOB_KINDS if configuration.has_user_faults else ()),
        *(FAILING_RESUMABLE_JOB_KINDS if configuration.has_retention else ()),
        *(SHEETS if configuration.has_branches else ()),
    }
