# An unreadable output blocked another build directory

- **Found by** a model tester, by reading the code, and reproduced by a model.
- **How it showed:** One build directory of a work tree had an output of mode 000. For a user other than root, a build in another one failed with "cannot upload".
- **Cause:** Only the record of the build's own directory made such outputs readable.
- **Fix:** The scan omits the unreadable outputs that another build directory has recorded within itself. Granting access would race with a build there.
- **Test:** `NinjaFilesIT#unreadableOutputDoesNotBlockAnotherBuildDirectory`.
- **Limit:** Such an output among the sources is still refused by name, since tasks may depend on its existence. `--exclude` omits it.
