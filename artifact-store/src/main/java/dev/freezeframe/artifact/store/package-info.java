/** One worker's blobs on disk: the content-addressed cache and the durable pins. */
package dev.freezeframe.artifact.store;
