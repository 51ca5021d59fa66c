/** The object store in a local or shared directory, and the versions of its files. */
package io.spotline.storage.directory;
