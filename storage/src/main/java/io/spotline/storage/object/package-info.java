/**
 * The object store interface, its URIs, names and errors, and the transfers that work on any store.
 */
package io.spotline.storage.object;
