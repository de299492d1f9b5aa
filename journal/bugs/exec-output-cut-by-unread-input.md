# `exec` lost output if its command left input unread

- **Found by:** a model tester.
- **How it showed:** `yes | freezeframe exec ... -- seq 300000` gave as few as 65,535 of 1,988,895 bytes, and exit code 5.
- **Cause:** The coordinator ended the exchange with request data unread, and the reset discarded the end of the reply. Its input thread
  also outlived the exchange, and could die of an uncaught exception.
- **Fix:** `DebugRoutes` ends the reply, discards input until the request ends or the client disconnects, and always joins that thread.
- **Test:** `ExecConnectionIT#slowReaderGetsTheWholeOutputOfACommandThatLeavesInputUnread`
