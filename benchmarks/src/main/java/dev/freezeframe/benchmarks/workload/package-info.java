/** Seeded workload generators, and the program that their tasks run. */
package dev.freezeframe.benchmarks.workload;
