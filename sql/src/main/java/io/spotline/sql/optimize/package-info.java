/**
 * Rewrites plans to cheaper ones with the same rows. Every choice depends only on the plan and its
 * tables' statistics. The entry point is {@link io.spotline.sql.optimize.Optimizer}.
 */
package io.spotline.sql.optimize;
