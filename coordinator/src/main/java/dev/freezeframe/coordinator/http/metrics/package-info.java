/** The coordinator's Prometheus metrics. */
package dev.freezeframe.coordinator.http.metrics;
