/** Assembles a run's cut from its task table and from the parts that workers hold. */
package dev.freezeframe.coordinator.inspection;
