/** Reads workflow files, and verifies and prioritizes the plans that are submitted to a cluster. */
package dev.freezeframe.workflow;
