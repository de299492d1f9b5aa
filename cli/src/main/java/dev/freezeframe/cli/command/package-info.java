/** What every command shares: common options, exit codes and error reporting. */
package dev.freezeframe.cli.command;
