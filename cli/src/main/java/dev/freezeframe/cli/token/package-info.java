/** The {@code token} command. */
package dev.freezeframe.cli.token;
