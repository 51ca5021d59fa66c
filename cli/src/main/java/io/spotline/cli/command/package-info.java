/**
 * One class per command, listed in {@link io.spotline.cli.command.SpotlineCommand}. A command
 * returns its exit code, and reports errors by throwing them.
 */
package io.spotline.cli.command;
