# An unreadable output directory failed its task

- **Found by** a model, while fixing the same fault for files.
- **How it showed:** On a worker that is not root, `mkdir -m 000` failed the task.
- **Cause:** The worker lists the upper layer, and looks into the lower ones, with the permissions of the task's user.
- **Fix:** It makes such a directory accessible and reports the original mode. In a later task's layer the directory stays accessible, and `RestrictedDirectories` mounts an
  empty one with the mode above it. Otherwise a deletion inside it would go unnoticed.
- **Tests:** `NinjaFilesIT#ordinaryUserCanLeaveAnUnreadableDirectory` and `#ordinaryUserCanChangeUnreadableOutputsInLaterTasksAndBuilds`.
