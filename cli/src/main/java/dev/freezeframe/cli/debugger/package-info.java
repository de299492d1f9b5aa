/** The gdb-style prompt, and the command that starts the debug adapter. */
package dev.freezeframe.cli.debugger;
