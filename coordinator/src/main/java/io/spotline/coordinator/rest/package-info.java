/**
 * The REST API on Jetty. Each request has a virtual thread, and a platform thread only while its
 * handler runs. {@code ApiRoutes} is the only list of routes: the server dispatches from it, and
 * the OpenAPI description is derived from it.
 */
package io.spotline.coordinator.rest;
