package io.spotline.genomics;

import htsjdk.samtools.cram.structure.DataSeries;
import java.io.IOException;
import java.util.Arrays;

/** Writes the differences between mapped reads and their reference. */
final class CramFeatureEncoder {
    private static final String SUBSTITUTABLE_BASES = "ACGTN";

    private final CramSeriesWriter series;
    private final MismatchTags mismatchTags;
    private byte[] referenceBases = new byte[256];
    private int featureCount;
    private int lastFeatureIndex;
    private boolean hasUnambiguousTags;

    CramFeatureEncoder(CramSeriesWriter series, MismatchTags mismatchTags) {
        this.series = series;
        this.mismatchTags = mismatchTags;
    }

    /**
     * Returns whether every reader derives the same {@code mismatchTags}. They differ where the
     * read passes the reference's end, shares an {@code N} with it, or has an empty deletion.
     *
     * @param bases all {@code N} if the record has none
     */
    boolean encodeFeatures(BamFields record, int[] operations, byte[] bases, ContigBases reference)
            throws IOException {
        featureCount = 0;
        lastFeatureIndex = -1;
        hasUnambiguousTags = record.getBaseCount() > 0;
        mismatchTags.startRead();
        int readIndex = 0;
        long referenceIndex = record.getStart();
        for (int operation : operations) {
            int length = operation >>> 4;
            switch (BamFields.OPERATIONS.charAt(operation & 0xF)) {
                case 'I' -> {
                    startFeature('I', readIndex);
                    series.writeArray(DataSeries.IN_Insertion, bases, readIndex, length);
                    mismatchTags.addInsertion(length);
                }
                case 'S' -> {
                    startFeature('S', readIndex);
                    series.writeArray(DataSeries.SC_SoftClip, bases, readIndex, length);
                }
                case 'D' -> {
                    writeLength('D', DataSeries.DL_DeletionLength, readIndex, length);
                    int storedCount = fetchReference(reference, referenceIndex, length);
                    mismatchTags.addDeletion(referenceBases, storedCount);
                    hasUnambiguousTags &= length > 0;
                }
                case 'N' -> writeLength('N', DataSeries.RS_RefSkip, readIndex, length);
                case 'H' -> writeLength('H', DataSeries.HC_HardClip, readIndex, length);
                case 'P' -> writeLength('P', DataSeries.PD_padding, readIndex, length);
                default -> {
                    if (record.getBaseCount() > 0) {
                        int storedCount = fetchReference(reference, referenceIndex, length);
                        compareBases(record, bases, readIndex, length, storedCount);
                    }
                }
            }
            readIndex += BamFields.measureOperation(operation, BamFields.READ_OPERATIONS);
            referenceIndex += BamFields.measureOperation(operation, BamFields.REFERENCE_OPERATIONS);
        }
        series.writeInteger(DataSeries.FN_NumberOfReadFeatures, featureCount);
        return hasUnambiguousTags;
    }

    /** Compares {@code length} bases, of which the reference has {@code storedCount}. */
    private void compareBases(
            BamFields record, byte[] bases, int start, int length, int storedCount) {
        for (int index = 0; index < length; index++) {
            if (index < storedCount) {
                int equalCount =
                        Arrays.mismatch(
                                bases,
                                start + index,
                                start + storedCount,
                                referenceBases,
                                index,
                                storedCount);
                int end = equalCount < 0 ? storedCount : index + equalCount;
                int editDistance = mismatchTags.getEditDistance();
                mismatchTags.addEqualBases(bases, start + index, start + end);
                hasUnambiguousTags &= mismatchTags.getEditDistance() == editDistance;
                index = end;
            }
            if (index == length) {
                return;
            }
            byte base = bases[start + index];
            if (index < storedCount) {
                mismatchTags.addMismatch(referenceBases[index]);
            }
            if (index < storedCount
                    && SUBSTITUTABLE_BASES.indexOf(base) >= 0
                    && SUBSTITUTABLE_BASES.indexOf(referenceBases[index]) >= 0) {
                startFeature('X', start + index);
                series.writeByte(
                        DataSeries.BS_BaseSubstitutionCode,
                        CramSeriesWriter.SUBSTITUTIONS.code(referenceBases[index], base));
            } else {
                startFeature('B', start + index);
                series.writeByte(DataSeries.BA_Base, base);
                series.writeByte(
                        DataSeries.QS_QualityScore,
                        record.bytes[record.getQualitiesOffset() + start + index]);
            }
        }
    }

    /** Copies reference bases to {@code referenceBases}, and returns how many exist. */
    private int fetchReference(ContigBases reference, long position, int count) throws IOException {
        int storedCount = Math.clamp(reference.getLength() - position, 0, count);
        if (storedCount > referenceBases.length) {
            referenceBases = new byte[storedCount];
        }
        hasUnambiguousTags &= storedCount == count;
        return reference.copyBases(position, storedCount, referenceBases, 0);
    }

    private void writeLength(char code, DataSeries lengths, int readIndex, int length) {
        startFeature(code, readIndex);
        series.writeInteger(lengths, length);
    }

    private void startFeature(char code, int readIndex) {
        series.writeByte(DataSeries.FC_FeatureCode, code);
        series.writeInteger(DataSeries.FP_FeaturePosition, readIndex - lastFeatureIndex);
        lastFeatureIndex = readIndex;
        featureCount++;
    }
}
