/** Turns the edges that the targets need into tasks. */
package dev.freezeframe.ninja.plan;
