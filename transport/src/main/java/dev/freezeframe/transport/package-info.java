/** Authenticated connections between nodes: ordered frames on two traffic classes. */
package dev.freezeframe.transport;
