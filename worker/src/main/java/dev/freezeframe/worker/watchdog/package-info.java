/** Kills executing tasks from outside the JVM when the worker stalls past its lease or dies. */
package dev.freezeframe.worker.watchdog;
