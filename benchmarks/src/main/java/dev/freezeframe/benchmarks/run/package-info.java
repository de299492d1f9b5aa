/** Drives a generated workload on a cluster through its HTTP API. */
package dev.freezeframe.benchmarks.run;
