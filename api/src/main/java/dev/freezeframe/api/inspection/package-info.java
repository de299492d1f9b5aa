/** The state of tasks and channels in a cut. */
package dev.freezeframe.api.inspection;
