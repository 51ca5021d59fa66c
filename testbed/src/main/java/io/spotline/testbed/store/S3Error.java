package io.spotline.testbed.store;

import java.io.IOException;

/** An error reply with S3's status and error code. */
final class S3Error extends IOException {
    private static final long serialVersionUID = 1;

    final int status;
    final String code;

    S3Error(int status, String code, String message) {
        super(message);
        this.status = status;
        this.code = code;
    }

    static S3Error createInvalidArgument(String message) {
        return new S3Error(400, "InvalidArgument", message);
    }

    static S3Error createNotImplemented(String feature) {
        return new S3Error(501, "NotImplemented", feature + " is not supported");
    }

    static S3Error createNoSuchKey(String key) {
        return new S3Error(404, "NoSuchKey", "key=" + key + " does not exist");
    }

    static S3Error createPreconditionFailed(String key) {
        return new S3Error(412, "PreconditionFailed", "the condition on key=" + key + " is false");
    }
}
