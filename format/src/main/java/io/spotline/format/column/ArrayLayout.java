package io.spotline.format.column;

/** A way to store the lengths and the content of the arrays of one column. */
abstract sealed class ArrayLayout
        permits PlainLayout, DictionaryLayout, PrefixLayout, TrimmedLayout {
    final ArrayValues arrays;
    final BlockContext context;
    final Content content;

    ArrayLayout(ArrayValues arrays) {
        this.arrays = arrays;
        context = arrays.context;
        content = new Content(context);
    }

    /** Returns the time beyond that of copying each array, expressed in bytes. */
    int estimateTimeCost() {
        return arrays.lengths.count / 4;
    }

    abstract void writeArrays();

    /** Reads the lengths, claims the content, and keeps it for {@link #restoreArrays}. */
    abstract void readArrays(int count);

    /** Writes the content to the rows, once the arrays have been located. */
    abstract void restoreArrays();
}
