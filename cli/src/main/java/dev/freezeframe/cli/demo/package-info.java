/** A scripted debug cycle on the bundled example project. */
package dev.freezeframe.cli.demo;
