/** The training run from which the JVM's ahead-of-time caches are created. */
package dev.freezeframe.cli.training;
