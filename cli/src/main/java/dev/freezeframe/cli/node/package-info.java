/** The commands that create a cluster and run its nodes. */
package dev.freezeframe.cli.node;
