/** Breakpoint conditions in the Common Expression Language (CEL). */
package dev.freezeframe.condition;
