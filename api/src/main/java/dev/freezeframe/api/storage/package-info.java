/** The JSON documents of uploads, downloads and logs. */
package dev.freezeframe.api.storage;
