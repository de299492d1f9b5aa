# An empty directory replaced the output of a later edge

- **Found by** a model tester.
- **How it showed:** One edge runs `mkdir -p P`, and an independent one later replaces `P` by a link. The build succeeded with the directory.
- **Cause:** `OutputWriters` omitted directories, so the two were not ordered, and the order of the plan decided.
- **Fix:** A directory conflicts with a file, link or deletion at or above its path. A setting of the plan enables that, so stored records keep their effect.
- **Cost:** The leader also indexes the directories of all results.
- **Test:** `NinjaFilesIT#laterEdgeReplacesTheDirectoryOrLinkOfAnIndependentOne`.
