/**
 * The functions that generated code calls. A query's jar includes the classes that it uses, so an
 * upgrade changes no result of a running job. They may therefore depend only on what jobs see.
 *
 * <p>Scalar functions never receive null. They throw {@link
 * io.spotline.api.MalformedRecordException} for an error, which fails the job without a retry.
 */
package io.spotline.sql.runtime;
