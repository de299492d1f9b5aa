/** Identifiers and the messages that nodes exchange and store. */
package dev.freezeframe.protocol;
