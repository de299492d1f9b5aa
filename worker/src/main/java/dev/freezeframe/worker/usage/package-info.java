/** Samples what the machine spends its time on, for the profiles of runs. */
package dev.freezeframe.worker.usage;
