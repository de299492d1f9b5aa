/** Commands that read the cut of a frozen run. */
package dev.freezeframe.cli.inspect;
