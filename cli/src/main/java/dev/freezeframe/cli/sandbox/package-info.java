/** The commands that reach into a task's sandbox. */
package dev.freezeframe.cli.sandbox;
