/** The state that the interactive front ends share. */
package dev.freezeframe.client.session;
