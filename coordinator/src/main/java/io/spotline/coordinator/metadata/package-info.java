/**
 * The replicated job metadata, {@link io.spotline.coordinator.metadata.MetadataState}, and its copy
 * in the object store, {@link io.spotline.coordinator.metadata.DecisionLog}. Nothing here depends
 * on Raft.
 */
package io.spotline.coordinator.metadata;
