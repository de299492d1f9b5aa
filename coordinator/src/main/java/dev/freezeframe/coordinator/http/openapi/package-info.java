/** The OpenAPI document, which is assembled from the registered routes and the API's records. */
package dev.freezeframe.coordinator.http.openapi;
