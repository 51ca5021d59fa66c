/**
 * The state of the JVM that job code can see or change: its default settings, the JDK's registries,
 * native libraries and context class loaders.
 */
package io.spotline.execution.jvm;
