/** Writes results and progress to a terminal or as JSON. */
package dev.freezeframe.cli.output;
