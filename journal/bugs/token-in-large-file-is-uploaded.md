# A token in a file over 64 KiB was uploaded

- **Found by:** A model tester.
- **Symptom:** A viewer downloaded an artifact that held a shell history with the admin's token.
- **Cause:** Larger files were not examined, and a Ninja build did not pass files over 256 KiB to the filter at all.
- **Fix:** Files of any size are searched for tokens, in overlapping chunks. A Ninja build remembers which contents have passed. Compressed
  files remain unexamined.
- **Test:** `UploadedCredentialsIT`, which now has two large files.
- **Cost:** Each large source is read once more: at every submission of a workflow, and once per content in a Ninja build.
