/**
 * The {@code spotline} program. {@link io.spotline.cli.Main} parses the arguments, runs one command
 * and turns its exception into a message and an {@link io.spotline.cli.error.ExitCode}. Data goes
 * to standard output; progress and errors go to standard error.
 */
package io.spotline.cli;
