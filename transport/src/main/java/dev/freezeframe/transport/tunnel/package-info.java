/** Carries RPC inside a control connection, without delaying the frames of that connection. */
package dev.freezeframe.transport.tunnel;
