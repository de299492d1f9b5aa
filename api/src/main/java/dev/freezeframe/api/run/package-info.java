/** Runs: submission, status, history and artifacts. */
package dev.freezeframe.api.run;
