/** The failures of commands, and their exit codes. */
package io.spotline.cli.error;
