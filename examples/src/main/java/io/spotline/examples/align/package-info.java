/** An example of {@link io.spotline.api.Dataset#pipe}: read alignment with an external aligner. */
package io.spotline.examples.align;
