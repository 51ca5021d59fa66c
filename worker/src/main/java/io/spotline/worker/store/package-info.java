/** The worker's access to the object store, and the check of that store's identity. */
package io.spotline.worker.store;
