/** Black-box benchmarks of a running cluster, one subcommand each. */
package dev.freezeframe.benchmarks;
