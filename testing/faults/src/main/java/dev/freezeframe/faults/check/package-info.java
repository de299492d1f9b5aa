/** Checks a history against the promises, without any log of the product. */
package dev.freezeframe.faults.check;
