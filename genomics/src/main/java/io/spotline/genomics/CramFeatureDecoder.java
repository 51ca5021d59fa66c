package io.spotline.genomics;

import htsjdk.samtools.cram.structure.DataSeries;
import htsjdk.samtools.cram.structure.SubstitutionMatrix;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Restores the bases and the CIGAR of mapped reads from their differences to the reference. */
final class CramFeatureDecoder {
    // Of the bases without a score in a read that has some.
    private static final byte DEFAULT_QUALITY = 30;

    private final CramSeriesReader series;
    private final SubstitutionMatrix substitutions;
    private final MismatchTags mismatchTags;
    private final StringBuilder cigar = new StringBuilder();
    private byte[] referenceBases = new byte[64];
    private CramRead read = new CramRead();
    private @Nullable ContigBases reference;
    private int readIndex;
    private long referenceIndex;
    private char operation;
    private long operationLength;

    CramFeatureDecoder(
            CramSeriesReader series, SubstitutionMatrix substitutions, MismatchTags mismatchTags) {
        this.series = series;
        this.substitutions = substitutions;
        this.mismatchTags = mismatchTags;
    }

    /**
     * Fills {@code target.bases}, and sets the CIGAR, the end and the qualities of single bases.
     *
     * @param contig null if the slice stores every base
     */
    void decodeFeatures(CramRead target, @Nullable ContigBases contig) throws IOException {
        read = target;
        reference = contig;
        readIndex = 0;
        referenceIndex = read.position - 1L;
        cigar.setLength(0);
        operationLength = 0;
        mismatchTags.startRead();
        int featureIndex = -1;
        for (int count = series.readInteger(DataSeries.FN_NumberOfReadFeatures);
                count > 0;
                count--) {
            byte code = series.readByte(DataSeries.FC_FeatureCode);
            featureIndex += series.readInteger(DataSeries.FP_FeaturePosition);
            copyReference(featureIndex - readIndex);
            decodeFeature((char) code, featureIndex);
        }
        copyReference(read.bases.length - readIndex);
        appendOperation('\0', 0);
        read.cigar = cigar.isEmpty() ? "*" : cigar.toString();
        read.endPosition = (int) Math.max(referenceIndex, read.position);
    }

    private void decodeFeature(char code, int featureIndex) throws IOException {
        switch (code) {
            case 'X' -> {
                byte referenceBase = fetchReference(1) > 0 ? referenceBases[0] : (byte) 'N';
                addAlignedBase(
                        substitutions.base(
                                "ACGT".indexOf(referenceBase) < 0 ? (byte) 'N' : referenceBase,
                                series.readByte(DataSeries.BS_BaseSubstitutionCode)));
            }
            case 'B' -> {
                addAlignedBase(series.readByte(DataSeries.BA_Base));
                setQualities(featureIndex, series.readByte(DataSeries.QS_QualityScore));
            }
            case 'b' -> {
                for (byte base : series.readArray(DataSeries.BB_Bases)) {
                    addAlignedBase(base);
                }
            }
            case 'Q' -> setQualities(featureIndex, series.readByte(DataSeries.QS_QualityScore));
            case 'q' -> setQualities(featureIndex, series.readArray(DataSeries.QQ_scores));
            case 'i' -> addUnalignedBases('I', series.readByte(DataSeries.BA_Base));
            case 'I' -> addUnalignedBases('I', series.readArray(DataSeries.IN_Insertion));
            case 'S' -> addUnalignedBases('S', series.readArray(DataSeries.SC_SoftClip));
            case 'D' -> {
                int length = series.readInteger(DataSeries.DL_DeletionLength);
                int storedCount = fetchReference(length);
                mismatchTags.addDeletion(referenceBases, storedCount);
                appendOperation('D', length);
                referenceIndex += length;
            }
            case 'N' -> {
                int length = series.readInteger(DataSeries.RS_RefSkip);
                appendOperation('N', length);
                referenceIndex += length;
            }
            case 'H' -> appendOperation('H', series.readInteger(DataSeries.HC_HardClip));
            case 'P' -> appendOperation('P', series.readInteger(DataSeries.PD_padding));
            default -> throw new IllegalArgumentException("unknown read feature " + (int) code);
        }
    }

    /** Adds {@code count} bases without a difference. A read of length 0 has only a CIGAR. */
    private void copyReference(int count) throws IOException {
        if (count <= 0) {
            return;
        }
        if (reference != null && read.bases.length > 0) {
            int storedCount = reference.copyBases(referenceIndex, count, read.bases, readIndex);
            mismatchTags.addEqualBases(read.bases, readIndex, readIndex + storedCount);
            mismatchTags.addOverhang(count - storedCount);
        } else if (read.bases.length > 0) {
            Arrays.fill(read.bases, readIndex, readIndex + count, (byte) '=');
        }
        appendOperation('M', count);
        readIndex += count;
        referenceIndex += count;
    }

    /** Copies the next reference bases to {@code referenceBases}, and returns how many exist. */
    private int fetchReference(int count) throws IOException {
        if (reference == null) {
            return 0;
        }
        int storedCount = Math.clamp(reference.getLength() - referenceIndex, 0, count);
        if (storedCount > referenceBases.length) {
            referenceBases = new byte[storedCount];
        }
        return reference.copyBases(referenceIndex, storedCount, referenceBases, 0);
    }

    private void addAlignedBase(byte base) throws IOException {
        if (fetchReference(1) > 0) {
            mismatchTags.addMismatch(referenceBases[0]);
        }
        if (read.bases.length > 0) {
            read.bases[readIndex] = base;
        }
        appendOperation('M', 1);
        readIndex++;
        referenceIndex++;
    }

    private void addUnalignedBases(char newOperation, byte... bases) {
        if (read.bases.length > 0) {
            System.arraycopy(bases, 0, read.bases, readIndex, bases.length);
        }
        if (newOperation == 'I') {
            mismatchTags.addInsertion(bases.length);
        }
        appendOperation(newOperation, bases.length);
        readIndex += bases.length;
    }

    private void setQualities(int index, byte... scores) {
        if (read.qualities == null) {
            read.qualities = new byte[read.bases.length];
            Arrays.fill(read.qualities, DEFAULT_QUALITY);
        }
        if (read.bases.length > 0) {
            System.arraycopy(scores, 0, read.qualities, index, scores.length);
        }
    }

    /** Like htslib, joins equal operations and drops empty ones, except for soft clips. */
    private void appendOperation(char newOperation, int length) {
        if (length < 0) {
            throw new IllegalArgumentException("a CIGAR operation has length " + length);
        }
        if (newOperation != operation && operationLength > 0) {
            cigar.append(operationLength).append(operation);
            operationLength = 0;
        }
        operation = newOperation;
        if (newOperation == 'S') {
            cigar.append(length).append('S');
        } else {
            operationLength += length;
        }
    }
}
