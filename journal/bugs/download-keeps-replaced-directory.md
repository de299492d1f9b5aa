# `download` returned a directory that a later edge had replaced with a file

- **Found by** a model, once, and reproduced by another.
- **How it showed:** One edge creates `shared/entry`. An independent one, which ends later, writes the file `shared`. The build directory had the file, and `download` the directory.
- **Cause:** The second result is ordered after the first and kept, since it has observed only the parent directory. It has no deletion of `shared/entry`, and `FinalOutputs` replaced only equal paths.
- **Fix:** A file, link or deletion covers the outputs below it, as it does in a task's view and in the build directory.
- **Test:** `NinjaPublicationIT#downloadAgreesWithTheBuildDirectoryIfAFileReplacesAnIndependentDirectory`.
