package io.spotline.benchmarks;

import static org.apache.spark.sql.functions.col;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.zip.GZIPInputStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.IOUtils;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.sql.DataFrameWriter;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.SortOrder;
import org.apache.spark.sql.catalyst.plans.physical.HashPartitioning;
import org.apache.spark.sql.catalyst.plans.physical.Partitioning;
import org.apache.spark.sql.catalyst.plans.physical.UnknownPartitioning;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.LogicalRDD;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.storage.StorageLevel;
import org.apache.spark.util.SerializableConfiguration;
import org.apache.spark.util.TaskCompletionListener;
import scala.Option;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;

/**
 * The nightly pipeline in Spark SQL. Comments give the stage numbers of the specification, and
 * GenomicsCatalog documents the bit layouts. A checkpoint URI replaces caching by Parquet
 * checkpoints.
 */
final class NightlyPipeline {
    private final SparkSession spark;
    private final String inputUri;
    private final String outputUri;
    private final String checkpointUri; // Null selects caching.
    private final int partitionCount;

    NightlyPipeline(SparkSession spark, String inputUri, String outputUri, String checkpointUri) {
        this.spark = spark;
        this.inputUri = inputUri;
        this.outputUri = outputUri;
        this.checkpointUri = checkpointUri;
        partitionCount = Integer.parseInt(spark.conf().get("spark.sql.shuffle.partitions"));
    }

    /**
     * Branches off the critical path run as concurrent jobs, which occupy the cores idle at stage
     * boundaries.
     */
    void runStages() throws IOException {
        defineTables();
        defineReads(1);
        defineReads(2);
        CompletableFuture<Void> repeats = startBranch(this::findRepeats);
        removeDuplicatePairs();
        repeats.join();
        placeReads();
        CompletableFuture<Void> foreignKmers = startBranch(this::countForeignKmers);
        markDuplicateFragments();
        CompletableFuture<Void> placedPairsRelease =
                foreignKmers.thenRun(() -> releaseCache("placed_pairs"));
        CompletableFuture<Void> coverage = startBranch(this::writeCoverage);
        discoverSites();
        callGenotypes();
        CompletableFuture<Void> variants = startBranch(this::writeVariants);
        phaseSites();
        CompletableFuture<Void> metrics =
                startBranch(
                        () -> {
                            foreignKmers.join();
                            writeMetrics();
                        });
        writeFragments();
        CompletableFuture.allOf(placedPairsRelease, coverage, variants, metrics).join();
    }

    private static CompletableFuture<Void> startBranch(Runnable branch) {
        return CompletableFuture.runAsync(branch, task -> new Thread(task).start());
    }

    private void defineView(String name, String query) {
        spark.sql(query).createOrReplaceTempView(name);
    }

    /** Keeps a small result in the driver, where worker loss does not affect it. */
    private void collectView(String name, String query) {
        spark.sparkContext().setLocalProperty(MetricsListener.DATASET_PROPERTY, name);
        Dataset<Row> rows = spark.sql(query);
        spark.createDataFrame(rows.collectAsList(), rows.schema()).createOrReplaceTempView(name);
    }

    /**
     * Materializes a dataset with several consumers: as Parquet in checkpoint mode, otherwise as
     * shuffle output (if partitionByPair) or in the columnar cache. Every variant preserves the
     * partitioning by pair.
     */
    private void materializeView(String name, boolean partitionByPair, String query) {
        spark.sparkContext().setLocalProperty(MetricsListener.DATASET_PROPERTY, name);
        Dataset<Row> rows =
                partitionByPair
                        ? spark.sql(query).repartition(partitionCount, col("pair"))
                        : spark.sql(query);
        if (checkpointUri != null) {
            DataFrameWriter<Row> writer = rows.write().option("path", checkpointUri + "/" + name);
            (partitionByPair ? writer.bucketBy(partitionCount, "pair") : writer).saveAsTable(name);
            return;
        }
        Dataset<Row> truncated = truncatePlan(rows, partitionByPair);
        truncated.createOrReplaceTempView(name);
        if (!partitionByPair) {
            truncated.persist(StorageLevel.MEMORY_AND_DISK()).count();
        }
    }

    /**
     * Runs the shuffles of rows and replaces its logical plan by a leaf, keeping the RDD lineage.
     * With the nested plans, later queries miss the cache and recompute their inputs. The first
     * column is pair if isPartitionedByPair.
     */
    private Dataset<Row> truncatePlan(Dataset<Row> rows, boolean isPartitionedByPair) {
        Seq<Attribute> columns = rows.queryExecution().analyzed().output();
        Partitioning partitioning =
                isPartitionedByPair
                        ? new HashPartitioning(
                                CollectionConverters.asScala(List.<Expression>of(columns.head()))
                                        .toSeq(),
                                partitionCount)
                        : new UnknownPartitioning(0);
        LogicalRDD leaf =
                new LogicalRDD(
                        columns,
                        rows.queryExecution().toRdd(),
                        partitioning,
                        CollectionConverters.asScala(List.<SortOrder>of()).toSeq(),
                        false,
                        Option.empty(),
                        spark,
                        Option.empty(),
                        Option.empty(),
                        false);
        return org.apache.spark.sql.classic.Dataset.ofRows(spark, leaf);
    }

    private void releaseCache(String name) {
        if (checkpointUri == null) {
            spark.table(name).unpersist();
        }
    }

    private void writeOutput(String name, String query, String... columns) {
        spark.sparkContext().setLocalProperty(MetricsListener.DATASET_PROPERTY, name);
        spark.sql(query)
                .selectExpr("concat_ws('\\t', " + String.join(", ", columns) + ")")
                .write()
                .text(outputUri + "/" + name);
    }

    private void defineTable(String name, String fileName, String schema, String... columns) {
        spark.read()
                .schema(schema)
                .option("sep", "\t")
                .csv(inputUri + "/" + fileName)
                .selectExpr(columns)
                .createOrReplaceTempView(name);
    }

    private void defineTables() {
        defineTable(
                "tiles",
                "reference.tsv",
                "contig LONG, position LONG, letters STRING",
                "contig << 22 | position >> 10 AS tile",
                "genomics.pack_letters(CAST(letters AS BINARY)) AS tile_bases");
        defineTable(
                "known_sites",
                "known_sites.tsv",
                "contig LONG, position LONG, alt STRING, site_name STRING",
                "(contig << 32 | position) << 2 | instr('ACGT', alt) - 1 AS known_allele",
                "site_name");
        defineTable(
                "genes",
                "genes.bed",
                "contig LONG, start LONG, end LONG, gene STRING",
                "contig << 32 | start AS gene_start",
                "contig << 32 | end AS gene_end",
                "gene");
        defineTable(
                "samples", "samples.tsv", "sample LONG, sample_name STRING, cohort STRING", "*");
    }

    /** Stages 1 and 2: one task per file, largest first. */
    private void defineReads(int mate) throws IOException {
        Configuration configuration = spark.sparkContext().hadoopConfiguration();
        Path pattern = new Path(inputUri + "/reads/*_R" + mate + "_*");
        FileStatus[] files = pattern.getFileSystem(configuration).globStatus(pattern);
        if (files == null || files.length == 0) {
            throw new IOException("no input file matches " + pattern);
        }
        Arrays.sort(files, Comparator.comparingLong(FileStatus::getLen).reversed());
        List<String> uris =
                new ArrayList<>(
                        Arrays.stream(files).map(file -> file.getPath().toString()).toList());
        JavaSparkContext context = new JavaSparkContext(spark.sparkContext());
        Broadcast<SerializableConfiguration> sharedConfiguration =
                context.broadcast(new SerializableConfiguration(configuration));
        JavaRDD<InternalRow> rows =
                context.parallelize(uris, uris.size())
                        .flatMap(
                                uri -> {
                                    Path path = new Path(uri);
                                    InputStream file =
                                            path.getFileSystem(sharedConfiguration.value().value())
                                                    .open(path);
                                    InputStream stream =
                                            uri.endsWith(".gz")
                                                    ? new GZIPInputStream(file, 1 << 16)
                                                    : file;
                                    TaskContext.get()
                                            .addTaskCompletionListener(
                                                    (TaskCompletionListener)
                                                            taskContext ->
                                                                    IOUtils.closeStream(stream));
                                    return new FastqReader(
                                            stream,
                                            Long.parseLong(
                                                    path.getName()
                                                            .substring(
                                                                    1,
                                                                    path.getName().indexOf('_'))));
                                });
        StructType schema =
                StructType.fromDDL(
                        "pair LONG NOT NULL, bases BINARY NOT NULL, quality INT NOT NULL");
        spark.internalCreateDataFrame(rows.rdd(), schema, false)
                .createOrReplaceTempView("trimmed_" + mate);
    }

    /**
     * Stages 3 and 4. The hash is the first sort key so that the sort prefix decides most
     * comparisons.
     */
    private void removeDuplicatePairs() {
        materializeView(
                "unique_pairs",
                true,
                """
        WITH pairs AS (
          SELECT /*+ SHUFFLE_HASH(b) */ pair, a.bases AS bases1, b.bases AS bases2, a.quality + b.quality AS quality,
            xxhash64(pair >> 52, substr(a.bases, 1, 16), substr(b.bases, 1, 16)) AS prefix_hash
          FROM trimmed_1 a JOIN trimmed_2 b USING (pair)),
        ranked AS (
          SELECT *, row_number() OVER (PARTITION BY prefix_hash, pair >> 52, substr(bases1, 1, 16), substr(bases2, 1, 16)
            ORDER BY quality DESC, pair) AS rank
          FROM (SELECT /*+ REPARTITION(prefix_hash) */ * FROM pairs))
        SELECT pair, bases1, bases2, quality FROM ranked WHERE rank = 1""");
    }

    /** Stages 6 and 7. */
    private void findRepeats() {
        defineView(
                "reference_kmers",
                """
        SELECT entry >> 19 AS kmer, (tile << 10 | entry & 1023) << 1 | (entry >> 18) & 1 AS target
        FROM (SELECT /*+ REPARTITION(%d, tile) */ * FROM tiles)
        LATERAL VIEW explode(genomics.extract_kmers(tile_bases, 1)) AS entry"""
                        .formatted(partitionCount));
        materializeView(
                "repeat_kmers",
                false,
                "SELECT kmer FROM reference_kmers GROUP BY kmer HAVING count(*) > 8");
    }

    /**
     * Stages 5 and 8 to 15. One row per pair holds both mates, so 13 to 16 and 19 need no further
     * shuffle.
     */
    private void placeReads() {
        materializeView(
                "placed_pairs",
                false,
                """
        WITH seed_index AS (SELECT /*+ BROADCAST(repeat_kmers) */ * FROM reference_kmers ANTI JOIN repeat_kmers USING (kmer)),
        seeds AS (
          SELECT pair, entry << 1 | mate_index AS seed FROM unique_pairs
          LATERAL VIEW explode(sequence(0, 1)) AS mate_index
          LATERAL VIEW explode(genomics.extract_kmers(if(mate_index = 0, bases1, bases2), 32)) AS entry),
        matches AS (
          SELECT /*+ SHUFFLE_HASH(seed_index) */ pair, seed & 1 AS mate_index, target >> 1 AS locus,
            (seed >> 19 ^ target) & 1 AS strand, (seed >> 1) & 1023 AS seed_offset, (seed >> 11) & 255 AS read_length
          FROM seeds JOIN seed_index ON seed >> 20 = kmer),
        hits AS (
          SELECT /*+ REPARTITION(%1$d, pair) */ pair,
            (locus - if(strand = 0, seed_offset, read_length - seed_offset - 21)) << 2 | strand << 1 | mate_index AS hit
          FROM matches),
        votes AS (SELECT pair, hit & 1 AS mate_index, hit >> 1 AS candidate, count(*) AS vote_count FROM hits GROUP BY pair, hit),
        ranked AS (
          SELECT *, row_number() OVER (PARTITION BY pair, mate_index ORDER BY vote_count DESC, candidate) AS rank FROM votes),
        candidates AS (
          SELECT pair,
            max(candidate) FILTER (WHERE mate_index = 0 AND rank = 1) AS first1,
            max(candidate) FILTER (WHERE mate_index = 0 AND rank = 2) AS second1,
            max(candidate) FILTER (WHERE mate_index = 1 AND rank = 1) AS first2,
            max(candidate) FILTER (WHERE mate_index = 1 AND rank = 2) AS second2
          FROM ranked GROUP BY pair)
        SELECT /*+ SHUFFLE_HASH(candidates), BROADCAST(a, b, c, d) */ pair, bases1, bases2, quality,
          genomics.get_length(bases1) AS length1, genomics.get_length(bases2) AS length2,
          least(genomics.align_read(bases1, a.tile_bases, first1), genomics.align_read(bases1, b.tile_bases, second1), %2$d)
            AS placement1,
          least(genomics.align_read(bases2, c.tile_bases, first2), genomics.align_read(bases2, d.tile_bases, second2), %2$d)
            AS placement2
        FROM unique_pairs LEFT JOIN candidates USING (pair)
        LEFT JOIN tiles a ON a.tile = first1 >> 11 LEFT JOIN tiles b ON b.tile = second1 >> 11
        LEFT JOIN tiles c ON c.tile = first2 >> 11 LEFT JOIN tiles d ON d.tile = second2 >> 11
        """
                        .formatted(partitionCount, GenomicsCatalog.AlignRead.REJECTED));
    }

    /**
     * Stages 16 to 18 and their part of 44. Keys are nearly unique per task, so partial aggregation
     * is skipped.
     */
    private void countForeignKmers() {
        collectView(
                "read_metrics",
                """
        WITH unplaced_kmers AS (
          SELECT /*+ REPARTITION(sample_kmer) */ pair >> 52 << 52 | entry >> 19 AS sample_kmer
          FROM (SELECT * FROM placed_pairs WHERE placement1 = %1$d OR placement2 = %1$d)
          LATERAL VIEW explode(sequence(if(placement1 = %1$d, 1, 2), if(placement2 = %1$d, 2, 1))) AS mate
          LATERAL VIEW explode(genomics.extract_kmers(if(mate = 1, bases1, bases2), 4)) AS entry),
        foreign_kmers AS (SELECT sample_kmer, count(*) AS occurrences FROM unplaced_kmers GROUP BY 1 HAVING count(*) >= 3),
        totals AS (
          SELECT sample_kmer >> 52 AS sample, count(*) AS kmer_count, sum(occurrences) AS occurrences
          FROM foreign_kmers GROUP BY 1)
        SELECT sample, stack(2, 'foreign_kmers', kmer_count, 'foreign_occurrences', occurrences) AS (metric, value) FROM totals
        UNION ALL SELECT pair >> 52, 'reads', 2 * count(*) FROM placed_pairs GROUP BY 1
        """
                        .formatted(GenomicsCatalog.AlignRead.REJECTED));
    }

    /**
     * Stages 19 to 23. As in the Spotline job, partitioning by sample and tile lets later partial
     * aggregations combine most rows.
     */
    private void markDuplicateFragments() {
        defineView(
                "fragments",
                """
        WITH oriented AS (
          SELECT pair, quality, CAST(placement1 & 1 AS INT) AS forward_mate_index,
            CAST((placement1 >> 56) + (placement2 >> 56) AS INT) AS distance,
            if(placement1 & 1 = 0, placement1, placement2) << 8 >> 9 AS forward_start,
            if(placement1 & 1 = 0, placement2, placement1) << 8 >> 9 AS reverse_start,
            if(placement1 & 1 = 0, length1, length2) AS forward_length,
            if(placement1 & 1 = 0, length2, length1) AS reverse_length,
            if(placement1 & 1 = 0, bases1, bases2) AS forward_bases,
            if(placement1 & 1 = 0, bases2, bases1) AS reverse_bases
          FROM placed_pairs WHERE placement1 != %1$d AND placement2 != %1$d AND (placement1 ^ placement2) & 1 = 1)
        SELECT *, reverse_start + reverse_length - forward_start AS fragment_length FROM oriented
        WHERE reverse_start + reverse_length - forward_start BETWEEN 1 AND 2000
        """
                        .formatted(GenomicsCatalog.AlignRead.REJECTED));
        collectView(
                "insert_sizes",
                """
        SELECT pair >> 52 AS sample, count(*) AS fragment_count, sum(fragment_length) DIV count(*) AS mean_length
        FROM fragments GROUP BY 1""");
        materializeView(
                "unique_fragments",
                false,
                """
        WITH proper_fragments AS (
          SELECT /*+ BROADCAST(insert_sizes) */ fragments.*, forward_start << 22 | fragment_length << 11 | sample AS duplicate_key,
            forward_start >> 10 << 11 | sample AS sample_tile
          FROM fragments JOIN insert_sizes ON pair >> 52 = sample
          WHERE 2 * fragment_length BETWEEN mean_length AND 3 * mean_length),
        ranked AS (
          SELECT *, row_number() OVER (PARTITION BY duplicate_key, sample_tile ORDER BY quality DESC, pair) AS rank,
            count(*) OVER (PARTITION BY duplicate_key, sample_tile ORDER BY quality DESC, pair
              ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING) AS copies
          FROM (SELECT /*+ REPARTITION(%d, sample_tile) */ * FROM proper_fragments))
        SELECT * EXCEPT (rank, quality, fragment_length, sample_tile) FROM ranked WHERE rank = 1"""
                        .formatted(partitionCount));
        defineView(
                "aligned_reads",
                """
        SELECT pair, strand, forward_mate_index ^ strand AS mate_index,
          if(strand = 0, forward_start, reverse_start) AS start, if(strand = 0, forward_length, reverse_length) AS read_length,
          if(strand = 0, forward_bases, reverse_bases) AS bases
        FROM unique_fragments LATERAL VIEW explode(sequence(0, 1)) AS strand""");
    }

    /** Stages 24 to 29. cycle_key is (sample:11, lane:4, mate index:1, cycle:8). */
    private void discoverSites() {
        materializeView(
                "mismatches",
                false,
                """
        SELECT CAST(pair >> 48 << 9 | mate_index << 8 | mismatch >> 48 AS INT) AS cycle_key,
          mismatch << 16 >> 16 AS allele, CAST(strand AS TINYINT) AS strand
        FROM (SELECT /*+ BROADCAST(tiles) */ * FROM aligned_reads JOIN tiles ON tile = start >> 10)
        LATERAL VIEW explode(genomics.find_mismatches(bases, tile_bases, start, strand)) AS mismatch""");
        collectView(
                "noisy_cycles",
                """
        WITH counts AS (
          SELECT /*+ BROADCAST(known_sites) */ cycle_key, count(*) AS row_count
          FROM mismatches ANTI JOIN known_sites ON known_allele = (allele >> 4 << 2 | allele & 3) GROUP BY 1)
        SELECT cycle_key FROM (SELECT *, sum(row_count) OVER (PARTITION BY cycle_key >> 8) AS total FROM counts)
        WHERE 150 * row_count > 4 * total""");
        materializeView(
                "sites_by_tile",
                false,
                """
        WITH alleles AS (
          SELECT /*+ BROADCAST(noisy_cycles) */ cycle_key >> 13 AS sample, allele
          FROM mismatches ANTI JOIN noisy_cycles USING (cycle_key)
          GROUP BY 1, 2 HAVING count(*) >= 3 AND min(strand) != max(strand))
        SELECT tile, sort_array(collect_set(allele >> 2)) AS sites FROM alleles
        LATERAL VIEW explode(sequence(((allele >> 4) - 149) >> 10, allele >> 14)) AS tile GROUP BY tile""");
        releaseCache("mismatches");
    }

    /** Stages 30 and 31. site_key is (sample:11, locus:50, ref:2). */
    private void callGenotypes() {
        defineView(
                "observations",
                """
        SELECT pair, pair >> 52 << 52 | observation >> 2 AS site_key, observation & 3 AS base
        FROM (
          SELECT /*+ BROADCAST(f, r) */ unique_fragments.*, f.sites AS forward_sites, r.sites AS reverse_sites
          FROM unique_fragments
          LEFT JOIN sites_by_tile f ON f.tile = forward_start >> 10 LEFT JOIN sites_by_tile r ON r.tile = reverse_start >> 10)
        LATERAL VIEW explode(genomics.observe_sites(
          forward_bases, forward_start, forward_sites, reverse_bases, reverse_start, reverse_sites)) AS observation""");
        materializeView(
                "genotypes",
                false,
                """
        WITH pileups AS (
          SELECT site_key, count(*) AS depth, greatest(
            if(site_key & 3 = 0, -1, count_if(base = 0) << 2 | 3), if(site_key & 3 = 1, -1, count_if(base = 1) << 2 | 2),
            if(site_key & 3 = 2, -1, count_if(base = 2) << 2 | 1), if(site_key & 3 = 3, -1, count_if(base = 3) << 2)) AS best
          FROM observations GROUP BY site_key)
        SELECT site_key, depth, 3 - (best & 3) AS alt, best >> 2 AS alt_depth, if(5 * (best >> 2) > 4 * depth, 2, 1) AS genotype
        FROM pileups WHERE depth >= 6 AND 5 * (best >> 2) >= depth""");
    }

    /** Stages 32 to 35. */
    private void phaseSites() {
        materializeView(
                "het_observations",
                true,
                """
        SELECT /*+ BROADCAST(genotypes) */ pair, site_key, if(base = alt, 1, 0) AS allele
        FROM observations JOIN genotypes USING (site_key) WHERE genotype = 1 AND (base = alt OR base = site_key & 3)""");
        materializeView(
                "phases",
                false,
                """
        WITH links AS (
          SELECT /*+ SHUFFLE_HASH(b) */ a.site_key AS anchor_key, b.site_key, sum(if(a.allele = b.allele, 1, -1)) AS score
          FROM het_observations a JOIN het_observations b ON a.pair = b.pair AND a.site_key < b.site_key GROUP BY 1, 2),
        ranked AS (
          SELECT *, row_number() OVER (PARTITION BY site_key ORDER BY abs(score) DESC, anchor_key) AS rank
          FROM links WHERE score != 0)
        SELECT site_key, anchor_key, if(score < 0, 1, 0) AS flip FROM ranked WHERE rank = 1""");
    }

    /**
     * Stages 36 to 38. duplicate_key is (start:41, length:11, sample:11), which is also the sort
     * order.
     */
    private void writeFragments() {
        writeOutput(
                "fragments",
                """
        WITH haplotags AS (
          SELECT /*+ BROADCAST(phases) */ pair,
            min(coalesce(anchor_key, site_key) << 12 >> 14 << 1 | (allele ^ coalesce(flip, 0))) AS tag
          FROM het_observations LEFT JOIN phases USING (site_key) GROUP BY pair)
        SELECT /*+ SHUFFLE_HASH(haplotags) */ duplicate_key, copies, distance, tag
        FROM unique_fragments LEFT JOIN haplotags USING (pair) ORDER BY duplicate_key""",
                "duplicate_key >> 54",
                "(duplicate_key >> 22) & 4294967295",
                "(duplicate_key >> 11) & 2047",
                "duplicate_key & 2047",
                "copies",
                "distance",
                "coalesce(string((tag >> 1) & 4294967295), '.')",
                "coalesce(string(tag & 1), '.')");
    }

    /** Stages 39 and 40. window_key is (window / 256:52, sample:11). */
    private void writeCoverage() {
        writeOutput(
                "coverage",
                """
        WITH window_coverage AS (
          SELECT ((start >> 8) + step) << 11 | pair >> 52 AS window_key,
            sum(if(step = 0, least(read_length, 256 - (start & 255)), (start & 255) + read_length - 256)) AS base_count
          FROM aligned_reads LATERAL VIEW explode(sequence(0, 1)) AS step
          WHERE step = 0 OR (start & 255) + read_length > 256 GROUP BY 1)
        SELECT /*+ BROADCAST(insert_sizes) */ window_key, base_count, base_count * 1000000 DIV fragment_count AS normalized
        FROM window_coverage JOIN insert_sizes ON sample = window_key & 2047 ORDER BY window_key""",
                "window_key >> 35",
                "(window_key >> 11 << 8) & 4294967295",
                "window_key & 2047",
                "base_count",
                "normalized");
    }

    /** Stages 41 to 43. The range join is an equi-join on 4096-base bins. */
    private void writeVariants() {
        writeOutput(
                "variants",
                """
        WITH cohort_variants AS (
          SELECT /*+ BROADCAST(samples) */ site_key << 12 >> 14 AS locus, site_key & 3 AS ref, alt, count(*) AS carrier_count,
            sum(if(cohort = 'case', genotype, 0)) AS case_alleles, sum(if(cohort = 'control', genotype, 0)) AS control_alleles,
            sum(alt_depth) AS alt_depth, sum(depth) AS depth
          FROM genotypes JOIN samples ON sample = site_key >> 52 GROUP BY 1, 2, 3),
        gene_bins AS (SELECT *, explode(sequence(gene_start >> 12, gene_end >> 12)) AS bin FROM genes)
        SELECT /*+ BROADCAST(known_sites, gene_bins) */ cohort_variants.*, site_name, gene FROM cohort_variants
        LEFT JOIN known_sites ON known_allele = (locus << 2 | alt)
        LEFT JOIN gene_bins ON bin = locus >> 12 AND locus >= gene_start AND locus < gene_end
        ORDER BY locus, alt, gene""",
                "locus >> 32",
                "locus & 4294967295",
                "substr('ACGT', int(ref) + 1, 1)",
                "substr('ACGT', int(alt) + 1, 1)",
                "coalesce(site_name, '.')",
                "coalesce(gene, '.')",
                "carrier_count",
                "case_alleles",
                "control_alleles",
                "alt_depth",
                "depth");
    }

    /** Stages 44 and 45. */
    private void writeMetrics() {
        writeOutput(
                "metrics",
                """
        WITH sample_metrics AS (
          SELECT * FROM read_metrics
          UNION ALL SELECT sample, 'mean_length', mean_length FROM insert_sizes
          UNION ALL SELECT cycle_key >> 13, 'noisy_cycles', count(*) FROM noisy_cycles GROUP BY 1
          UNION ALL SELECT site_key >> 52, if(genotype = 1, 'heterozygous_sites', 'homozygous_sites'), count(*)
            FROM genotypes GROUP BY 1, 2
          UNION ALL SELECT site_key >> 52, 'phased_sites', count(*) FROM phases GROUP BY 1)
        SELECT /*+ BROADCAST(samples) */ * FROM sample_metrics JOIN samples USING (sample) ORDER BY sample, metric""",
                "sample_name",
                "metric",
                "value");
    }
}
