/** Connects the channel protocol to task sockets, log files and other workers. */
package dev.freezeframe.worker.channel;
