/** The Linux system calls and procfs files that the JDK does not expose. */
package dev.freezeframe.worker.linux;
