/** The HTTPS server: routing, authentication, limits, redirects to the leader and error replies. */
package dev.freezeframe.coordinator.http;
