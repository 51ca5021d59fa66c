/**
 * The messages between processes and the rules that all processes must agree on. The schemas are in
 * {@code src/main/protobuf}; the generated classes are in {@code io.spotline.protocol.message}.
 */
package io.spotline.protocol;
