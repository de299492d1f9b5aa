/** The client of the HTTP API, on which every front end is built. */
package dev.freezeframe.client;
