# A download delivered a stale output after a restart

- **Found by:** a model tester.
- **How it showed:** A download of `app` succeeded although a restart of its compile had been acknowledged meanwhile.
- **Cause:** The final check compared attempt numbers, and a stale result keeps its number.
- **Fix:** `LeaderOutputCatalog` also compares the phase, for downloads, followers and build results.
- **Test:** `DownloadIT#downloadFailsOnceARestartHasMadeItsOutputStale`
