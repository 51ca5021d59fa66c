/**
 * {@code spotline demo}: the nightly pipeline of the examples on a temporary cluster under
 * revocations. It is also the benchmark driver.
 *
 * <p>The examples jar is on the class path of this command only, and picocli loads {@link
 * io.spotline.cli.demo.DemoCommand} for every command, so that class must not use the examples.
 */
package io.spotline.cli.demo;
