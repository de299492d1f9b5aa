# A cache hit changed the mode of a directory

- **Found by** a model tester.
- **How it showed:** An output directory of mode 777 was later set to 700, and a cached compile set it back.
- **Cause:** A result lists a directory with an unusual mode, so that its layer keeps that mode, and no observation has it.
- **Fix:** A cached result is not used if such a directory has another mode.
- **Test:** `NinjaHardLinksIT#cachedCompileLeavesTheModeOfItsDirectoryAlone`.
