/** Uploads sources, and downloads outputs and logs. */
package dev.freezeframe.client.storage;
