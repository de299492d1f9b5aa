/**
 * The library through which a Java task sends, receives and publishes state. Start at {@link
 * dev.freezeframe.task.Task}.
 */
package dev.freezeframe.task;
