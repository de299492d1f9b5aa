# A precompiled header kept the old time of a host header

- **Found by:** a model tester.
- **How it showed:** A header outside the work tree was reinstalled with the same content, and Clang then refused the precompiled header.
- **Cause:** Modification times were observed only in the uploaded directories.
- **Fix:** They are also observed for the host files that such an edge reads.
- **Test:** `NinjaEdgeFilesIT#precompiledHeaderFollowsTheTimeOfAHeaderOnTheHost`
- **Cost and limits:** A precompiled header is cached only among machines whose files have the same times.
