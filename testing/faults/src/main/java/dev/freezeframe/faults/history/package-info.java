/** What clients and tasks record, and how the records of several machines are merged. */
package dev.freezeframe.faults.history;
