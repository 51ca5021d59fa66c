"""The cluster, the additional job and the additional faults that a seed selects."""

from dataclasses import dataclass, replace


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
}


def get_configuration(seed: int) -> Configuration:
    configuration = CONFIGURATIONS.get(seed // 1000, Configuration())
    if configuration.large_job_kind == "wide" and seed % 2 == 0:
        # Without evictions, one checkpoint makes over 25,000 copies obsolete.
        return replace(configuration, disk_size="3g", worker_disk_budget="2g")
    return configuration
