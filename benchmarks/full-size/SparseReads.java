import io.spotline.api.Emitter;
import io.spotline.api.FileSplit;
import io.spotline.api.InputFormat;

/**
 * Emits one row for each multiple of {@code READ_BYTES} in a file, without reading the file. The
 * rows do not depend on the splits, so night_data.py can compute them.
 */
public record SparseReads() implements InputFormat<SparseReads.Read> {
    static final long READ_BYTES = 30_100_000;
    static final long MODULUS = 2_147_483_647;
    static final long MULTIPLIER = 48_271;
    private static final int FILES_PER_SAMPLE = 8;

    /** {@code index} is unique in the sample, and {@code value} is below {@code MODULUS}. */
    public record Read(long sample, long index, long value) {
        Read withValue(long newValue) {
            return new Read(sample, index, newValue);
        }

        String formatLine() {
            return sample + " " + index + " " + value;
        }

        static Read parseLine(String line) {
            String[] fields = line.split(" ");
            return new Read(
                    Long.parseLong(fields[0]), Long.parseLong(fields[1]), Long.parseLong(fields[2]));
        }
    }

    @Override
    public Class<Read> getRecordType() {
        return Read.class;
    }

    @Override
    public boolean isSplittable() {
        return true;
    }

    @Override
    public boolean readsSparsely() {
        return true;
    }

    /** A file's name is like {@code S00012_L003_R1.fastq.gz}. */
    @Override
    public void readRecords(FileSplit split, Emitter<Read> output) {
        String name = split.getFileName();
        long sample = Long.parseLong(name, 1, 6, 10);
        int fileIndex = 2 * (name.charAt(10) - '1') + name.charAt(13) - '1';
        for (long unit = Math.ceilDiv(split.getStartOffset(), READ_BYTES);
                unit * READ_BYTES < split.getEndOffset();
                unit++) {
            long index = unit * FILES_PER_SAMPLE + fileIndex;
            output.emit(new Read(sample, index, (sample * 1000 + index) * MULTIPLIER % MODULUS));
        }
    }
}
