/** Shares a build directory with the {@code ninja} of this machine. */
package dev.freezeframe.ninja.local;
