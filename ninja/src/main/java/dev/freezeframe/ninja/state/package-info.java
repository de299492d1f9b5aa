/** What a build directory stores between builds. */
package dev.freezeframe.ninja.state;
