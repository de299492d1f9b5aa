/** Reads Ninja manifests. */
package dev.freezeframe.ninja.manifest;
