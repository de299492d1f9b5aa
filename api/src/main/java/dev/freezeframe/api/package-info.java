/** The JSON documents of the HTTP API. Record components appear in JSON in snake case. */
package dev.freezeframe.api;
