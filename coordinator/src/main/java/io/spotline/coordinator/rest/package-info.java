/**
 * The REST API on the JDK's HTTP server, with one platform thread per request. {@code ApiRoutes} is
 * the only list of routes: the server dispatches from it, and the OpenAPI description is derived
 * from it.
 */
package io.spotline.coordinator.rest;
