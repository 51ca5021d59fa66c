/**
 * The steps of a task. A {@link io.spotline.execution.operator.StageReader} pushes records through
 * a chain of {@link io.spotline.execution.operator.Operator}s, of which the last writes the output.
 *
 * <p>Readers, factories and definitions belong to the job and are shared by threads; operators
 * belong to one task. Each step catches what its own function throws and attributes it to its name.
 * No decision that affects the records or their order may depend on the memory budget.
 */
package io.spotline.execution.operator;
