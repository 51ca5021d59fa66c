/**
 * The result caches in the store: the keys of branches, and the lookup, saving and expiry of
 * entries.
 */
package io.spotline.coordinator.cache;
