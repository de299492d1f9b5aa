/** Commands that list nodes and drain machines. */
package dev.freezeframe.cli.cluster;
