/**
 * Raft replication of the metadata on Apache Ratis, and the membership of the group. {@link
 * io.spotline.coordinator.replication.MemberSupervisor} keeps one {@link
 * io.spotline.coordinator.replication.RaftMember} running. A member id belongs to one disk: a
 * coordinator that loses its disk never votes under its old id again.
 */
package io.spotline.coordinator.replication;
