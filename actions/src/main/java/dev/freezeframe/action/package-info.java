/**
 * The validity of results. A result is valid for a view of files if each of its observations gets
 * the same answer there. Incremental builds, restarts and the cache all use {@link
 * dev.freezeframe.action.Observations#findDifference}.
 */
package dev.freezeframe.action;
