# Removing one hard link brought back the old content of another

- **Found by** a model tester.
- **How it showed:** One edge ran `rm -rf stage`, and an independent one linked `app`, of which `stage/app` was a hard link. The build succeeded with the old `app`.
- **Cause:** Any change to a file with several names made all of them outputs, and the task had no observation of the others. So it overwrote the independent edge without running again.
- **Fix:** A file that has only lost names is no output. If it has changed or gained a name, all its names count as read.
- **Test:** `NinjaHardLinksIT#changeOfOneNameKeepsTheNewContentOfAnother`.
- **Cost:** After a task has removed some names of a file, the worker compares its content with the original.
