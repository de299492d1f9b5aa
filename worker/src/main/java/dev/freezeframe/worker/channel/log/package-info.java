/** The files of channel logs. */
package dev.freezeframe.worker.channel.log;
