/** Where a run's time went. */
package dev.freezeframe.api.profile;
