/** A worker's part of the action cache: judging results, and comparing host files. */
package dev.freezeframe.worker.cache;
