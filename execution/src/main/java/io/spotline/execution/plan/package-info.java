/**
 * Implements the job API as a graph of nodes, and plans that graph as stages.
 *
 * <p>{@link io.spotline.execution.plan.PlannedJob#planJob} is the entry point. Nodes are created
 * after their parents, so planning is one backward and one forward pass without recursion. Narrow
 * operators fuse; a stage ends at a shuffle, at a dataset with several consumers, or at a sink. The
 * graph is built on one thread and is immutable once planned.
 */
package io.spotline.execution.plan;
