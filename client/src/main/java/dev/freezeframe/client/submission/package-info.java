/** Operations that upload local files before they send a command. */
package dev.freezeframe.client.submission;
