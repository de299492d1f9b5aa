# A Python cache blocked the publication

- **Found by:** a model tester.
- **How it showed:** An edge replaced a directory with a link. Every build then failed with only the path, because the directory had a
  `__pycache__`.
- **Cause:** The worker dropped the deletions of scratch paths, so the client found the directory not empty.
- **Fix:** `__pycache__` is no scratch path, and a scratch path is deleted together with its parent. Any other leftover is a conflict that
  the command names.
- **Test:** `NinjaEdgeFilesIT#replacesADirectoryThatHasAPythonCache`
