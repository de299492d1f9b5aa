/** Reads Ninja manifests. */
package dev.freezeframe.workflow.ninja;
