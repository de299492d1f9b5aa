/** The {@code ui} command, which connects a browser to the coordinator's web page. */
package dev.freezeframe.cli.ui;
