/** The {@code simulate} and {@code simulate-sweep} commands. */
package io.spotline.cli.simulate;
