package io.spotline.examples.nightly;

/** A base in a table column. */
enum Base {
    A(0),
    C(1),
    G(2),
    T(3);

    private static final Base[] BY_CODE = values();

    private final int code;

    Base(int code) {
        this.code = code;
    }

    static Base fromCode(int code) {
        return BY_CODE[code];
    }

    /** Returns the code that {@link Bases} uses. */
    int getCode() {
        return code;
    }
}
