/** Blocking unary calls and byte streams, multiplexed over one data connection per peer. */
package dev.freezeframe.transport.rpc;
