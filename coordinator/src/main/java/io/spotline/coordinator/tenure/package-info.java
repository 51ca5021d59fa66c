/**
 * What one leader's components share: its clock, and its writers of Raft records, decisions and
 * task logs.
 */
package io.spotline.coordinator.tenure;
