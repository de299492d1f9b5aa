/**
 * Checks a finished run against what its tasks observed, without trusting the cluster's reports.
 */
package dev.freezeframe.benchmarks.verification;
