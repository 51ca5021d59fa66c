package io.spotline.testbed.store;

/** A request that waits for {@link FaultClient#releaseRequest}. */
public record HeldRequest(long id, String method, String bucket, String key, boolean applied) {}
