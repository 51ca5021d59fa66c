package io.spotline.storage.manifest;

/** A branch that its job has excluded. The output has none of its files or records. */
public record FailedBranch(String name, String stage, String cause) {}
