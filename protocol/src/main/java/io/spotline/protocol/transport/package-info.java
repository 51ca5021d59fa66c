/**
 * Authenticated connections on Netty. A {@link io.spotline.protocol.transport.Transport} owns the
 * event loops and TLS contexts; {@link io.spotline.protocol.transport.ControlServer} and {@link
 * io.spotline.protocol.transport.ControlClient} are the two ends of the connection between a worker
 * and a coordinator. All callbacks of one connection run on one event loop and must not block.
 */
package io.spotline.protocol.transport;
