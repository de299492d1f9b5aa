/** Plans, submits and follows one build. */
package dev.freezeframe.ninja.run;
