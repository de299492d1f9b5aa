/** The leader's side of storage: attempt specifications, uploads, downloads and logs. */
package dev.freezeframe.coordinator.storage;
