/** How a new worker obtains its certificate without ever seeing the cluster's signing key. */
package dev.freezeframe.transport.join;
