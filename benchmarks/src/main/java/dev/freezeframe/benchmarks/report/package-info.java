/** Turns measurements into figures. */
package dev.freezeframe.benchmarks.report;
