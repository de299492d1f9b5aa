/** Undoes attempts together with everything that consumed their artifacts or messages. */
package dev.freezeframe.coordinator.restart;
