/**
 * The web page and the HTML report. {@link io.spotline.coordinator.web.WebPage} assembles both from
 * the resources of this package. The scripts create elements and text nodes only, so no text from a
 * job is ever parsed as markup. Stateless and thread-safe.
 */
package io.spotline.coordinator.web;
