/**
 * The channel protocol and the task API's semantics, deterministic and free of I/O.
 *
 * <p>One lock per worker guards everything here. Nothing blocks while it is held, and no critical
 * section grows with the depth of a queue.
 */
package dev.freezeframe.worker.channel.endpoint;
