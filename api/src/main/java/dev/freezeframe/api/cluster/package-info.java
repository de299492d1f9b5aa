/** The nodes and users of a cluster. */
package dev.freezeframe.api.cluster;
