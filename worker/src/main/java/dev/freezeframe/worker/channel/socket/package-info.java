/**
 * The Unix sockets of tasks and their wire format, described in docs/reference/task-protocol.md.
 */
package dev.freezeframe.worker.channel.socket;
