/** The entry point of the {@code freezeframe} command and its table of subcommands. */
package dev.freezeframe.cli;
