/** The commands that begin an epoch: pause, resume, restart and step. */
package dev.freezeframe.api.command;
