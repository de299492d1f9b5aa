/**
 * The transport on Netty's epoll channels and BoringSSL.
 *
 * <p>A connection starts with one plaintext byte that names its traffic class, so that the TLS
 * handshake already runs on the right event loop. Inside TLS, every frame has a four-byte length
 * prefix, and the first frame in each direction selects the service and checks the protocol
 * version.
 */
package dev.freezeframe.transport.netty;
