/** Deletes what the store holds for ended jobs, once no retention or running job needs it. */
package io.spotline.coordinator.catalog;
