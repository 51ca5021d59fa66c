/** The stored description of an output: its layout, its commit and its manifest. */
package io.spotline.storage.manifest;
