/** Has the JVM load and compile the leader's code before an engineer waits for it. */
package dev.freezeframe.coordinator.warmup;
