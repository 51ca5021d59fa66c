package io.spotline.benchmarks;

import static org.apache.spark.sql.types.DataTypes.BinaryType;
import static org.apache.spark.sql.types.DataTypes.IntegerType;
import static org.apache.spark.sql.types.DataTypes.LongType;

import java.util.Arrays;
import java.util.List;
import org.apache.spark.sql.catalyst.expressions.UnsafeArrayData;
import org.apache.spark.sql.catalyst.util.ArrayData;
import org.apache.spark.sql.connector.catalog.FunctionCatalog;
import org.apache.spark.sql.connector.catalog.Identifier;
import org.apache.spark.sql.connector.catalog.functions.BoundFunction;
import org.apache.spark.sql.connector.catalog.functions.ScalarFunction;
import org.apache.spark.sql.connector.catalog.functions.UnboundFunction;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/**
 * SQL functions on packed bases. Generated code calls each static invoke method directly, without
 * the boxing and conversion of a UDF. Results are bit-packed longs; "a:n" below denotes a field a
 * of n bits, most significant field first.
 */
public final class GenomicsCatalog implements FunctionCatalog {
    private static final int KMER_LENGTH = 21;
    private static final int TILE_STRIDE = 1024;
    private static final DataType LONG_ARRAY = DataTypes.createArrayType(LongType, false);
    private static final List<StaticFunction> FUNCTIONS =
            List.of(
                    new PackLetters(),
                    new GetLength(),
                    new ExtractKmers(),
                    new AlignRead(),
                    new FindMismatches(),
                    new ObserveSites());

    private String catalogName;

    @Override
    public void initialize(String name, CaseInsensitiveStringMap options) {
        catalogName = name;
    }

    @Override
    public String name() {
        return catalogName;
    }

    @Override
    public Identifier[] listFunctions(String[] namespace) {
        return FUNCTIONS.stream()
                .map(function -> Identifier.of(namespace, function.name()))
                .toArray(Identifier[]::new);
    }

    @Override
    public UnboundFunction loadFunction(Identifier identifier) {
        return FUNCTIONS.stream()
                .filter(function -> function.name().equals(identifier.name()))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("unknown function " + identifier));
    }

    private static ArrayData createArray(long[] values, int count) {
        return UnsafeArrayData.fromPrimitiveArray(
                count == values.length ? values : Arrays.copyOf(values, count));
    }

    /** A function with one signature. */
    public abstract static class StaticFunction implements UnboundFunction, ScalarFunction<Object> {
        private final String name;
        private final DataType resultType;
        private final DataType[] inputTypes;

        StaticFunction(String name, DataType resultType, DataType... inputTypes) {
            this.name = name;
            this.resultType = resultType;
            this.inputTypes = inputTypes;
        }

        @Override
        public String name() {
            return name;
        }

        @Override
        public String canonicalName() {
            return "genomics." + name;
        }

        @Override
        public String description() {
            return name;
        }

        @Override
        public BoundFunction bind(StructType inputType) {
            return this;
        }

        @Override
        public DataType[] inputTypes() {
            return inputTypes;
        }

        @Override
        public DataType resultType() {
            return resultType;
        }
    }

    public static final class PackLetters extends StaticFunction {
        PackLetters() {
            super("pack_letters", BinaryType, BinaryType);
        }

        public static byte[] invoke(byte[] letters) {
            return Bases.packLetters(letters, 0, letters.length);
        }
    }

    public static final class GetLength extends StaticFunction {
        GetLength() {
            super("get_length", IntegerType, BinaryType);
        }

        public static int invoke(byte[] bases) {
            return Bases.getLength(bases);
        }
    }

    /**
     * Returns (kmer:42, flipped:1, length:8, offset:10) for offsets below 1024; length is valid for
     * reads only.
     */
    public static final class ExtractKmers extends StaticFunction {
        ExtractKmers() {
            super("extract_kmers", LONG_ARRAY, BinaryType, IntegerType);
        }

        public static ArrayData invoke(byte[] bases, int stride) {
            int length = Bases.getLength(bases);
            long[] kmers = new long[Math.min(length, TILE_STRIDE) / stride + 1];
            int count = 0;
            long forward = 0;
            long reverse = 0;
            int nextIndex = 0;
            int lastMaskedIndex = -1;
            for (int offset = 0;
                    offset < TILE_STRIDE && offset + KMER_LENGTH <= length;
                    offset += stride) {
                for (nextIndex = Math.max(nextIndex, offset);
                        nextIndex < offset + KMER_LENGTH;
                        nextIndex++) {
                    long code = Bases.getCode(bases, nextIndex);
                    if (code == Bases.N) {
                        lastMaskedIndex = nextIndex;
                    }
                    forward = (forward << 2 | code & 3) & ((1L << 2 * KMER_LENGTH) - 1);
                    reverse = reverse >>> 2 | (~code & 3) << 2 * (KMER_LENGTH - 1);
                }
                if (lastMaskedIndex < offset) {
                    kmers[count++] =
                            Math.min(forward << 1, reverse << 1 | 1) << 18
                                    | (length & 255) << 10
                                    | offset;
                }
            }
            return createArray(kmers, count);
        }
    }

    /**
     * Maps a candidate (start:55, strand:1) to (distance:7, start:55, strand:1), or to REJECTED.
     */
    public static final class AlignRead extends StaticFunction {
        static final long REJECTED = Long.MAX_VALUE;

        AlignRead() {
            super("align_read", LongType, BinaryType, BinaryType, LongType);
        }

        public static long invoke(byte[] bases, byte[] tile, long candidate) {
            int length = Bases.getLength(bases);
            int tileOffset = (int) (candidate >> 1) & (TILE_STRIDE - 1);
            if (tile == null || tileOffset + length > Bases.getLength(tile)) {
                return REJECTED;
            }
            int strand = (int) candidate & 1;
            long distance = 0;
            for (int index = 0; index < length; index++) {
                int code = Bases.getOrientedCode(bases, length, strand, index);
                if (code != Bases.getCode(tile, tileOffset + index)
                        && code != Bases.N
                        && ++distance > 8) {
                    return REJECTED;
                }
            }
            return distance << 56 | candidate;
        }
    }

    /** Returns (cycle:8, locus:44, ref:2, alt:2) for each index at which the read differs. */
    public static final class FindMismatches extends StaticFunction {
        FindMismatches() {
            super("find_mismatches", LONG_ARRAY, BinaryType, BinaryType, LongType, IntegerType);
        }

        public static ArrayData invoke(byte[] bases, byte[] tile, long start, int strand) {
            int length = Bases.getLength(bases);
            int tileOffset = (int) start & (TILE_STRIDE - 1);
            long[] mismatches = new long[8];
            int count = 0;
            for (int index = 0; index < length; index++) {
                int code = Bases.getOrientedCode(bases, length, strand, index);
                int referenceCode = Bases.getCode(tile, tileOffset + index);
                if (code != referenceCode && code != Bases.N) {
                    long cycle = strand == 0 ? index : length - 1 - index;
                    mismatches[count++] =
                            cycle << 48 | (start + index) << 4 | referenceCode << 2 | code;
                }
            }
            return createArray(mismatches, count);
        }
    }

    /**
     * Returns the distinct (locus:44, ref:2, base:2) that the two reads of a fragment observe. Each
     * site array is null or holds (locus:44, ref:2) in ascending order.
     */
    public static final class ObserveSites extends StaticFunction {
        ObserveSites() {
            super(
                    "observe_sites",
                    LONG_ARRAY,
                    BinaryType,
                    LongType,
                    LONG_ARRAY,
                    BinaryType,
                    LongType,
                    LONG_ARRAY);
        }

        public static ArrayData invoke(
                byte[] forwardBases,
                long forwardStart,
                ArrayData forwardSites,
                byte[] reverseBases,
                long reverseStart,
                ArrayData reverseSites) {
            long[] observations =
                    new long
                            [(forwardSites == null ? 0 : forwardSites.numElements())
                                    + (reverseSites == null ? 0 : reverseSites.numElements())];
            int forwardCount =
                    appendObservations(
                            forwardBases, forwardStart, 0, forwardSites, observations, 0);
            return createArray(
                    observations,
                    appendObservations(
                            reverseBases,
                            reverseStart,
                            1,
                            reverseSites,
                            observations,
                            forwardCount));
        }

        private static int appendObservations(
                byte[] bases,
                long start,
                int strand,
                ArrayData sites,
                long[] observations,
                int previousCount) {
            int count = previousCount;
            int length = Bases.getLength(bases);
            for (int siteIndex = 0; sites != null && siteIndex < sites.numElements(); siteIndex++) {
                long site = sites.getLong(siteIndex);
                long index = (site >> 2) - start;
                if (index >= length) {
                    break;
                }
                int code =
                        index < 0
                                ? Bases.N
                                : Bases.getOrientedCode(bases, length, strand, (int) index);
                if (code != Bases.N
                        && Arrays.binarySearch(observations, 0, previousCount, site << 2 | code)
                                < 0) {
                    observations[count++] = site << 2 | code;
                }
            }
            return count;
        }
    }
}
