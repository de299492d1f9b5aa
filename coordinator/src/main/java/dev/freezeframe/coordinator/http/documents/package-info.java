/** Builds the API's documents from immutable views of a run, off the control thread. */
package dev.freezeframe.coordinator.http.documents;
