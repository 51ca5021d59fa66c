/**
 * The choice of each stage's layout, copies, parity and checkpoint; see
 * docs/internals/cost-model.md.
 */
package io.spotline.scheduler.protection;
