# An `exec` during a task's launch failed the task

- **Found by:** a model tester.
- **How it showed:** "Sandbox setup failed: cannot mount overlay", or else a command in another PID namespace than the task.
- **Cause:** A sandbox without processes counted as ended, so the command mounted the overlay in a new sandbox.
- **Fix:** `attachCommand` refuses during the setup, and waits for a sandbox that is exiting.
- **Test:** `SandboxTest#refusesToAttachACommandDuringTheSetup`
