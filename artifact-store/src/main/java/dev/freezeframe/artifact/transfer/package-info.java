/** Moves blobs between nodes: fetching, serving, distribution trees and replication. */
package dev.freezeframe.artifact.transfer;
