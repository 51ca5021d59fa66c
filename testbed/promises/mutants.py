"""Deliberately broken builds, which show that each check can fail on real processes."""

import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from promises import campaign
from promises.workload import Workload

SEEDS = (1, 2, 3, 4)
RETENTION_SEEDS = (15001, 15002, 15003, 15004)
BRANCH_SEEDS = (23000, 23004, 23008, 23012)


class Mutant(NamedTuple):
    """Replaces the text `original` in one source file."""

    class_name: str
    original: str
    replacement: str
    fault_names: str
    seeds: tuple[int, ...] = SEEDS


# By the name of the check that must detect the mutant.
MUTANTS = {
    "resumption": Mutant(
        "ResumptionPlanner",
        ".clearOpaqueOperatorName())",
        ".clearOpaqueOperatorName()).clearIdentity().clearInputDigest()",
        "coordinator_pause",
        RETENTION_SEEDS,
    ),
    "retention": Mutant(
        "JobFinisher",
        "while (state.isDataInUse(job.getJobId()))",
        "while (state.isJobUnfinished(job.getJobId()))",
        "coordinator_pause",
        RETENTION_SEEDS,
    ),
    "exports": Mutant(
        "OutputExporter",
        "copyFiles(missingFiles,",
        "store.putIfAbsent(prefix + SUCCESS_MARKER_NAME, new byte[0]); copyFiles(missingFiles,",
        "coordinator_pause",
        RETENTION_SEEDS,
    ),
    "counters": Mutant(
        "StageSideOutput",
        "counters.merge(name, sign * value, Long::sum)",
        "counters.merge(name, sign * value, Long::max)",
        "coordinator_pause",
        RETENTION_SEEDS,
    ),
    "failed_branches": Mutant(
        "RecordFeed",
        "|| committed.getRecord().hasBranchFailed()",
        "",
        "store_errors",
        BRANCH_SEEDS,
    ),
    "cache_hits": Mutant(
        "CacheKeys",
        "hash.putLong(stage.getInputDigest());",
        "",
        "coordinator_pause",
        BRANCH_SEEDS,
    ),
    "cache_deletions": Mutant(
        "LeaderService",
        "Optional<Long> userId = leader.getCaches().commitDeletion(name);",
        "Optional<Long> userId = Optional.empty();",
        "coordinator_pause",
        BRANCH_SEEDS,
    ),
    "output_bytes": Mutant(
        "InputFetch",
        "loader.getSegments(slices)",
        "loader.getSegments(Math.random() < 0.2 ? slices.reversed() : slices)",
        "coordinator_pause",
    ),
    "output_visibility": Mutant(
        "JobPublisher",
        "jobPublisher.publishOutput(",
        "if (Math.random() < 0.5) jobPublisher.publishOutput(",
        "coordinator_pause",
    ),
    "commit_protocol": Mutant(
        "DecisionWriter",
        "return nextFlush.copy();",
        "return CompletableFuture.completedFuture(true);",
        "decision_delay",
    ),
    "output_reservation": Mutant(
        "MetadataState",
        "areOverlapping(reservation.getValue(), outputUri)",
        "false",
        "coordinator_pause",
    ),
    "decision_log": Mutant(
        "DecisionLog",
        "return store.putIfAbsent(",
        "if (next.number() == 9) store.deleteObject(layout.getDecisionUri(3)); return store.putIfAbsent(",
        "worker_kill",
    ),
    "checkpoint_durability": Mutant(
        "CheckpointTransfers",
        "unsavedCountsByStage.remove(stage, 0)",
        "unsavedCountsByStage.remove(stage, 1)",
        "worker_kill",
    ),
    "checkpoint_reads": Mutant(
        "Partition",
        "stage.checkpoint.state == CheckpointState.SAVED &&",
        "!stage.isSink() && stage.checkpoint.state != CheckpointState.RELEASED &&",
        "worker_step_fault,worker_kill",
    ),
    "checkpoint_retention": Mutant(
        "CheckpointTransfers",
        "Lineage.updateRetention(stage);",
        "releaseCheckpoint(stage);",
        "coordinator_pause",
    ),
    "checkpoint_reports": Mutant(
        "RecordFeed",
        "committed.getRecord().hasCheckpointSaved()",
        "false",
        "coordinator_pause",
    ),
    "no_rollback": Mutant(
        "Partition",
        "stage.checkpoint.state == CheckpointState.SAVED &&",
        "false &&",
        "worker_kill",
    ),
    "submissions": Mutant(
        "JobSubmitter",
        "barriers.awaitDecision();\n        }\n        leader.getPublisher().awaitMarker(jobId);\n        return leader.getReporter().findLoggedReport(jobId).orElseThrow();",
        "} return leader.getReporter().createReport(jobId);",
        "coordinator_pause",
    ),
    "cancellations": Mutant(
        "LeaderService",
        "OutputFinder finder =",
        "JobReport report = reporter.createReport(job); if (!report.getState().equals(JobStates.STALLED)) return report; OutputFinder finder =",
        "coordinator_pause",
    ),
    "final_states": Mutant(
        "JobReporter",
        "return end.get().getJobEnded().toBuilder()",
        "return end.get().getJobEnded().toBuilder().setCopiedBytes(System.nanoTime())",
        "coordinator_pause",
    ),
    "completion": Mutant(
        "PartitionCatalog",
        "partition.digest != info.getDigest()",
        "partition.digest != info.getDigest() || !partition.isAvailable()",
        "worker_kill",
    ),
    "failover": Mutant(
        "ClusterScheduler",
        "registerWorker(registration);",
        "registerWorker(registration.toBuilder().clearPartitions().clearStageInventories().build());",
        "coordinator_kill",
    ),
    "stalls": Mutant(
        "Outages",
        "1, options.getMinWorkerCount() > 0 ? options.getMinWorkerCount() : defaultCount",
        "0, 0",
        "worker_shortage",
    ),
    "store_outages": Mutant(
        "StoreProbe",
        "isResponding != isReachable",
        "false",
        "long_store_outage",
    ),
    "accounting": Mutant(
        "JobReports",
        "job.estimateComputeSeconds(nowMicros)",
        "job.estimateComputeSeconds(nowMicros) / 1000",
        "coordinator_pause",
    ),
    "monotonic_times": Mutant(
        "JobReports",
        "job.getElapsedSeconds(nowMicros)",
        "job.getElapsedSeconds(nowMicros) + Math.random() / 2",
        "worker_pause",
    ),
    "cleanup": Mutant(
        "JobFinisher",
        ".deletePrefix(\n                                            context.layout().getCheckpointUri(job.getJobId()))",
        ".toString()",
        "coordinator_pause",
    ),
    "internal_errors": Mutant(
        "LeaderService",
        "return reporter.createLog(jobId);",
        'if (Math.random() < 0.5) throw new IllegalStateException("mutant"); return reporter.createLog(jobId);',
        "coordinator_pause",
    ),
}


def find_source(mutant: Mutant, repository: Path) -> Path:
    """Return the file that `mutant` changes. Raise ValueError unless it has exactly one match."""
    sources = [
        source
        for source in repository.glob(f"*/src/main/java/**/{mutant.class_name}.java")
        for _ in range(source.read_text().count(mutant.original))
    ]
    if len(sources) != 1:
        raise ValueError(
            f"original={mutant.original!r} occurs {len(sources)} times in class_name={mutant.class_name}, "
            + "expected once; update MUTANTS in testbed/promises/mutants.py"
        )
    return sources[0]


def build_mutant(
    mutant: Mutant, repository: Path, installation: Path, directory: Path
) -> Path:
    """Return a copy of `installation` in which one class is replaced."""
    source = find_source(mutant, repository)
    text = source.read_text()
    copy = directory / "installation"
    shutil.copytree(installation, copy, ignore=shutil.ignore_patterns("cache"))
    mutated_source = directory / source.name
    mutated_source.write_text(text.replace(mutant.original, mutant.replacement))
    (jar,) = copy.glob(f"lib/*spotline-{source.relative_to(repository).parts[0]}*.jar")
    tools = Path(os.environ["JAVA_HOME"]) / "bin"
    classes = directory / "classes"
    subprocess.run(
        [tools / "javac", "-cp", copy / "lib/*", "-d", classes, mutated_source],
        check=True,
    )
    subprocess.run(
        [tools / "jar", "--update", "--file", jar, "-C", classes, "."], check=True
    )
    return copy


def run_mutants(
    check_names: list[str],
    repository: Path,
    workload: Workload,
    directory: Path,
    parallel_count: int,
) -> int:
    """Run each mutant until its check fails. Return 1 if a mutant passes all its seeds."""

    def is_detected(check_name: str) -> bool:
        mutant = MUTANTS[check_name]
        mutant_directory = directory / check_name
        installation = build_mutant(
            mutant, repository, workload.installation, mutant_directory
        )
        # A mutant has no AOT cache, because its training job may never end.
        mutant_workload = Workload(workload.directory, installation)
        for seed in mutant.seeds:
            (result,) = campaign.run_seeds(
                mutant_workload,
                mutant_directory,
                [seed],
                1,
                [f"--faults={mutant.fault_names}"],
            )
            if check_name in result["violations"]:
                print(f"mutant={check_name} detected with seed={seed}", flush=True)
                shutil.rmtree(mutant_directory)
                return True
        print(f"mutant={check_name} NOT DETECTED", flush=True)
        return False

    with ThreadPoolExecutor(parallel_count) as executor:
        detected_count = sum(executor.map(is_detected, check_names))
    print(f"{detected_count} passed, {len(check_names) - detected_count} failed")
    return 0 if detected_count == len(check_names) else 1
