# A restarted edge linked the old library of a later writer

- **Found by** a model tester, in the fix of restart-command-links-previous-library.
- **How it showed:** The run succeeded with the previous build's library.
- **Cause:** A producer was exempt if it was downstream, even if only a shared file had ordered it so.
- **Fix:** Only tasks that wait for the edge in any order of the writers are exempt.
- **Test:** `NinjaRestartIT#newCommandFollowsAProducerThatOnlyASharedFileHasOrderedAfterIt`
