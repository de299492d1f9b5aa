/** Commands that set breakpoints and begin epochs. */
package dev.freezeframe.cli.control;
