/** A node's directory and its versioned configuration file. */
package dev.freezeframe.transport.config;
