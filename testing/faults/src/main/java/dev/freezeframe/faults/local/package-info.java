/** A cluster on one host whose nodes each have a network namespace and a file system. */
package dev.freezeframe.faults.local;
