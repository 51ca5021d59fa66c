"""The cluster, the additional job and the additional faults that a seed selects."""

from dataclasses import dataclass, replace

from promises.reference import SLOW_JOB_KINDS
from promises.workload import DETERMINISTIC_JOB_KINDS


@dataclass(frozen=True)
class Configuration:
    coordinator_count: int = 3
    large_job_kind: str = ""
    # The clients that submit only jobs of `large_job_kind`.
    large_job_clients: tuple[str, ...] = ()
    disk_size: str = "1g"
    worker_disk_budget: str = "400m"
    has_directory_store: bool = False
    has_nested_outputs: bool = False
    has_slow_jobs: bool = False
    # Jobs that crash every worker that runs them, and a user who moves outputs.
    has_user_faults: bool = False
    # The last worker's, for the whole run: missing_program or wrong_secret.
    misconfiguration: str = ""
    # Faults of `ExtendedFaults`. A repeated name is chosen more often.
    fault_names: tuple[str, ...] = ()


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
        has_slow_jobs=True,
        has_user_faults=True,
        fault_names=("task_crash", "hanging_command"),
    ),
}


def has_only_coordinator_kills(seed: int) -> bool:
    """Only in such a run can the loss of work in a failover be detected."""
    return seed % 20 == 19


def get_configuration(seed: int) -> Configuration:
    configuration = CONFIGURATIONS.get(seed // 1000, Configuration())
    if configuration.large_job_kind == "wide" and seed % 2 == 0:
        # Without evictions, one checkpoint makes over 25,000 copies obsolete.
        return replace(configuration, disk_size="3g", worker_disk_budget="2g")
    if configuration.has_user_faults:
        if has_only_coordinator_kills(seed):
            return replace(configuration, has_user_faults=False)
        misconfigurations = ("", "missing_program", "", "wrong_secret", "")
        return replace(configuration, misconfiguration=misconfigurations[seed % 5])
    return configuration


def list_baseline_kinds(configuration: Configuration) -> tuple[str, ...]:
    """Return the kinds of job whose failure-free results `configuration` adds."""
    if configuration.large_job_kind:
        return (configuration.large_job_kind,)
    return SLOW_JOB_KINDS if configuration.has_slow_jobs else DETERMINISTIC_JOB_KINDS
