/**
 * Example jobs, written against the public API alone. Start with {@link
 * io.spotline.examples.WordCount}.
 */
package io.spotline.examples;
