/**
 * The typed relational plan between a front end and the generated code. Everything here is
 * immutable, and refers to no parser. Values are named by {@link io.spotline.sql.plan.Column}s,
 * never by position.
 */
package io.spotline.sql.plan;
