/**
 * A gateway that serves the Remote Execution API, and is itself a client of the HTTP API. It
 * outlives a failover, so its clients see a delay instead of an error.
 */
package dev.freezeframe.bazel;
