/** Commands that start, observe and end runs, and fetch their results. */
package dev.freezeframe.cli.run;
