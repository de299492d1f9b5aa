/** Finds and hashes the files that a build uploads. */
package dev.freezeframe.ninja.scan;
