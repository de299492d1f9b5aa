/**
 * The overlay layers in which the tasks of a Ninja build read their inputs and write their outputs.
 */
package dev.freezeframe.worker.overlay;
