/** The Debug Adapter Protocol: a run is the debuggee, and each task is a thread with one frame. */
package dev.freezeframe.dap;
