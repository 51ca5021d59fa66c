"""The tuning of the Spark baseline."""

from typing import Any

from harness import Fleet

LOOPBACK_ADDRESS = "127.0.0.1"
STARTUP_TIMEOUT_SECONDS = 300
PARTITIONS_PER_CORE = 4
OPENED_PACKAGES = [
    "java.lang",
    "java.lang.invoke",
    "java.lang.reflect",
    "java.io",
    "java.net",
    "java.nio",
    "java.util",
    "java.util.concurrent",
    "java.util.concurrent.atomic",
    "jdk.internal.ref",
    "sun.nio.ch",
    "sun.nio.cs",
    "sun.util.calendar",
]
MODULE_OPTIONS = [
    "-XX:+IgnoreUnrecognizedVMOptions",
    "--enable-native-access=ALL-UNNAMED",
    "-Dio.netty.tryReflectionSetAccessible=true",
    "-Dio.netty.noUnsafe=false",
    "-Dio.netty.allocator.type=pooled",
    *(f"--add-opens=java.base/{package}=ALL-UNNAMED" for package in OPENED_PACKAGES),
]


def format_properties(properties: dict[str, Any]) -> list[str]:
    return [f"-D{name}={value}" for name, value in properties.items()]


def get_sql_properties(partition_count: int) -> dict[str, Any]:
    return {
        "spark.ui.enabled": "false",
        "spark.serializer": "org.apache.spark.serializer.KryoSerializer",
        "spark.memory.fraction": 0.7,
        "spark.buffer.pageSize": "4m",
        "spark.shuffle.file.buffer": "256k",
        "spark.shuffle.sort.bypassMergeThreshold": 0,  # Avoids one temporary file per map and reduce partition.
        "spark.sql.shuffle.partitions": partition_count,
        "spark.sql.adaptive.enabled": "true",
        "spark.sql.adaptive.advisoryPartitionSizeInBytes": "16m",
        "spark.sql.adaptive.skewJoin.skewedPartitionThresholdInBytes": "32m",
        "spark.sql.adaptive.skewJoin.skewedPartitionFactor": 2,
        "spark.sql.ansi.enabled": "false",
        "spark.sql.classic.shuffleDependency.fileCleanup.enabled": "false",  # Recovery reuses earlier shuffles.
        "spark.sql.artifact.isolation.enabled": "false",
        "spark.sql.inMemoryColumnarStorage.compressed": "false",
        "spark.sql.sources.bucketing.autoBucketedScan.enabled": "false",
        "spark.hadoop.parquet.enable.dictionary": "false",
        # Every stage is deterministic as a multiset, so a retried map task never requires a rollback.
        "spark.sql.shuffle.orderIndependentChecksum.enabled": "false",
        "spark.sql.shuffle.orderIndependentChecksum.enableFullRetryOnMismatch": "false",
    }


def get_spot_properties(time_scale: float) -> dict[str, Any]:
    return {
        "spark.task.maxFailures": 10_000,
        "spark.stage.maxConsecutiveAttempts": 10_000,
        "spark.stage.ignoreDecommissionFetchFailure": "true",
        "spark.sql.broadcastTimeout": 86_400,
        "spark.shuffle.io.maxRetries": 1,
        "spark.shuffle.io.retryWait": f"{int(5 / time_scale)}s",  # Spark accepts whole seconds only.
        "spark.locality.wait": f"{int(3000 / time_scale)}ms",
        "spark.scheduler.revive.interval": "100ms",
        "spark.decommission.enabled": "true",
        "spark.storage.decommission.enabled": "true",
        "spark.storage.decommission.shuffleBlocks.enabled": "true",
        "spark.storage.decommission.rddBlocks.enabled": "true",
        "spark.storage.decommission.replicationReattemptInterval": f"{max(100, int(5000 / time_scale))}ms",
    }


def get_executor_properties(fleet: Fleet, jvm_options: list[str]) -> dict[str, Any]:
    core_count = fleet.worker_count * fleet.core_count
    executor_options = [
        *jvm_options,
        "-XX:+UseParallelGC",
        f"-XX:ParallelGCThreads={fleet.core_count}",
        f"-Xms{fleet.heap_mb}m",
        f"-XX:ActiveProcessorCount={fleet.core_count + 1}",
        "-XX:+UseTransparentHugePages",
        "-XX:MetaspaceSize=256m",  # Avoids full collections during class loading.
        "-Djava.io.tmpdir=.",
    ]
    return get_sql_properties(PARTITIONS_PER_CORE * core_count) | {
        "spark.cores.max": core_count,
        "spark.default.parallelism": core_count,
        "spark.executor.cores": fleet.core_count,
        "spark.executor.memory": f"{fleet.heap_mb}m",
        "spark.executor.extraJavaOptions": " ".join(executor_options),
        "spark.scheduler.minRegisteredResourcesRatio": 1,
        "spark.scheduler.maxRegisteredResourcesWaitingTime": f"{STARTUP_TIMEOUT_SECONDS}s",
        # Commits each task's files by one rename, instead of moving them again on the driver.
        "spark.hadoop.mapreduce.fileoutputcommitter.algorithm.version": 2,
    }


def get_s3_properties(
    endpoint: str, access_key_id: str, secret_key: str
) -> dict[str, Any]:
    """The magic committer publishes by completing multipart uploads, and so copies no data."""
    cloud_package = "org.apache.spark.internal.io.cloud"
    s3a_settings = {
        "endpoint": endpoint,
        "endpoint.region": "us-east-1",
        "path.style.access": "true",
        "connection.ssl.enabled": "false",
        "aws.credentials.provider": "org.apache.hadoop.fs.s3a.SimpleAWSCredentialsProvider",
        "access.key": access_key_id,
        "secret.key": secret_key,
        "committer.name": "magic",
        "committer.threads": 32,
        "fast.upload.buffer": "array",
        "input.stream.type": "classic",
        "create.performance": "true",
        "audit.enabled": "false",
    }
    return {
        f"spark.hadoop.fs.s3a.{name}": value for name, value in s3a_settings.items()
    } | {
        "spark.sql.sources.commitProtocolClass": f"{cloud_package}.PathOutputCommitProtocol",
        "spark.sql.parquet.output.committer.class": f"{cloud_package}.BindingParquetOutputCommitter",
    }
