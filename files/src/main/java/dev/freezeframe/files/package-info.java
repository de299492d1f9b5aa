/** Conversions between files on disk and Merkle trees of blobs, shared by nodes and clients. */
package dev.freezeframe.files;
