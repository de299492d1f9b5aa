/** Chooses the versions of the programs with which all workers run the commands of a build. */
package dev.freezeframe.client.toolchain;
