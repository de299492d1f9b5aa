/**
 * Runs a Ninja build on a cluster: decides what is out of date, submits it and writes the outputs
 * back.
 */
package dev.freezeframe.ninja;
