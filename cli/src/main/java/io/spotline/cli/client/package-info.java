/**
 * The client of the REST API. {@link io.spotline.cli.client.ApiClient} is the entry point, and is
 * thread-safe. Every request is idempotent, so it is repeated until a leader answers it.
 */
package io.spotline.cli.client;
