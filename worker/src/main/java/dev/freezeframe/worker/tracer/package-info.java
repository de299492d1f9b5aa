/** Holds stopped threads with ptrace, and completes the system calls that a stop has shortened. */
package dev.freezeframe.worker.tracer;
