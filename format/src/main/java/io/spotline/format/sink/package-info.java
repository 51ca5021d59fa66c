/**
 * Output files. {@link io.spotline.format.sink.PartFileWriter} formats the records of one task as
 * lines, on the task's thread. The bytes of a part file depend only on the records.
 */
package io.spotline.format.sink;
