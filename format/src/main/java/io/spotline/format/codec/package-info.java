/**
 * Binary encodings of records and sort keys.
 *
 * <p>{@link io.spotline.format.codec.Codecs} returns the compact, reversible encoding of a type,
 * and {@link io.spotline.format.codec.OrderEncoders} the encoding whose bytes compare as its values
 * do. Both are canonical: equal content has equal bytes. Codecs are stateless and thread-safe;
 * readers and writers are confined to one thread.
 */
package io.spotline.format.codec;
