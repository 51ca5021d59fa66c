/**
 * One attempt of a task. It fetches without a slot, computes in a slot, and uploads a sink's part
 * after it, so a slot never waits for a peer. Each attempt reports one result, unless its job ends.
 */
package io.spotline.worker.attempt;
