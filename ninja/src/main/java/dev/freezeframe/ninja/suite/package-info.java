/** Turns the tests of CTest and Meson into tasks. */
package dev.freezeframe.ninja.suite;
