#!/usr/bin/env python3
"""Runs jobs on a fleet, one after another. Start it on every machine, with only --index changed.

Each run has a new cluster. Machine 0 publishes each start and end, and keeps the results.
docs/reference/scale.md describes the procedure.
"""

import os
import signal
import sys
import threading

from fleet_client import run_client
from fleet_events import RUN_EVENTS, EventClient, EventServer, derive_secret
from fleet_machine import run_members, run_store
from fleet_settings import Fleet, parse_command_line


def configure_store_access(fleet: Fleet) -> None:
    os.environ.update(
        SPOTLINE_S3_SHARDS=",".join(
            f"http://{fleet.get_host(index)}:{fleet.get_store_port(index)}"
            for index in range(fleet.store_count)
        ),
        AWS_ACCESS_KEY_ID="spotline",
        AWS_SECRET_ACCESS_KEY=derive_secret(fleet, "store"),
        AWS_REGION="us-east-1",
        AWS_EC2_METADATA_DISABLED="true",
    )


def run_first_machine(fleet: Fleet) -> bool:
    """Runs the client and the first shard. Returns whether all runs were successful."""
    for run in fleet.runs:
        if (fleet.work_directory / run.name / "client").exists():
            sys.exit(f"name={run.name} has been used in {fleet.work_directory}")
    events = EventServer(fleet)
    store = threading.Thread(target=run_store, args=(fleet, EventClient(fleet)))
    store.start()
    try:
        return run_client(fleet, events)
    finally:
        # After an interruption, this ends the processes of all machines.
        for run in fleet.runs:
            for event in RUN_EVENTS:
                events.publish_value(f"{run.name}/{event}", 1)
        store.join()


def main() -> None:
    fleet = parse_command_line(__doc__)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    configure_store_access(fleet)
    fleet.work_directory.mkdir(parents=True, exist_ok=True)
    if fleet.machine_index == 0:
        is_successful = run_first_machine(fleet)
        print(f"all runs have ended: is_successful={is_successful}")
        sys.exit(not is_successful)
    elif fleet.machine_index < fleet.store_count:
        run_store(fleet, EventClient(fleet))
    else:
        run_members(fleet, EventClient(fleet))


if __name__ == "__main__":
    main()
