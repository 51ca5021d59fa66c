/**
 * Formats reports for a terminal and as JSON. Control characters in text that comes from a job are
 * replaced, so a job cannot send escape sequences to the terminal. Nothing here is thread-safe.
 */
package io.spotline.cli.display;
