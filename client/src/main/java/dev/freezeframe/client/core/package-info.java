/** Core files: a run's cut with its stacks and log tails, for reading without a cluster. */
package dev.freezeframe.client.core;
