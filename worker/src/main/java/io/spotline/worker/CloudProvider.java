package io.spotline.worker;

/** A cloud whose instance metadata service announces revocations. */
public enum CloudProvider {
    AWS,
    GCP,
    AZURE
}
