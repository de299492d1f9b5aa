# An added directory lacked a new file

- **Found by** a model tester, by reading the code, and reproduced by a model.
- **How it showed:** The run had the source `d/sub`. After `restart --input d`, the task did not see the new local file `d/sub/new`.
- **Cause:** The run's directory replaced the uploaded one as a whole.
- **Fix:** The uploaded entries that the run's directory lacks become inputs too.
- **Test:** `RestartInputsIT#directoryHasTheNewFilesBelowADirectoryOfTheRun`.
