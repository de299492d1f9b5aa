/** Breakpoints. */
package dev.freezeframe.api.breakpoint;
