# `run` succeeded with missing outputs

- **Found by:** a model tester.
- **How it showed:** A restart reopened the run between its end and the download. The command wrote the remaining outputs and exited with 0.
- **Cause:** The download took whatever was current, and the command printed the earlier status.
- **Fix:** `downloadFinalOutputs` publishes only if the run still has that epoch and state. `run` otherwise follows the run again, and the
  debug adapter reports a failure.
- **Test:** `DownloadIT#finalOutputsAreNotWrittenOnceARestartHasReopenedTheRun`
