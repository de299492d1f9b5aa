# A deadline from a helper's library or awk file was missed

- **Found by:** a model tester.
- **How it showed:** A shell loop took the time from a program whose clock call is in a shared library, or from `awk -f`. After a pause of
  13 s it saved 0 of 4 rows.
- **Cause:** `HelperPrograms` read only an executable's own imports, and trusted awk.
- **Fix:** A helper that needs a library beyond the C and C++ runtimes may read a clock, and the files of `awk -f` are searched.
- **Test:** The cases `linked` and `awk -f now` of `DisturbanceTest`
- **Cost and limits:** The libraries are not searched, so a script that repeatedly starts any such program runs again after a long pause.
