/** The commands of the load driver, the local fault harness and the history checker. */
package dev.freezeframe.faults;
