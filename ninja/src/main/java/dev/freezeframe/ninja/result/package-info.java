/** Writes downloaded results into the build directory and records them. */
package dev.freezeframe.ninja.result;
