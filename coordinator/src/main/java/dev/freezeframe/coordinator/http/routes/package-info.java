/** The routes that are served from the coordinator's own state. */
package dev.freezeframe.coordinator.http.routes;
