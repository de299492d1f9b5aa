# A later `sigwait` received the SIGCONT of a resume

- **Found by:** a fixer, as what remained of `resume-signal-ends-sigwait`.
- **How it showed:** A program that blocked all signals, and first waited after the resume, received SIGCONT.
- **Cause:** A blocked signal stays pending, and the detector looked only for a wait that was in progress.
- **Fix:** A signal stop disturbs a process that blocks SIGCONT, or that blocks a pending SIGCHLD. Shells, compilers and utilities are
  exempt, as are the brief masks of the C library, of `system`, and of Python around `vfork`.
- **Test:** `CompletedCallIT#signalWaitThatStartsAfterTheResumeReceivesNoContinueSignal`, `BlockedSignalTest`
- **Cost:** A program that blocks these signals and never waits for them runs again too. So can one that blocks them around `fork`: of 12
  attempts with 8 stops each that only started programs, that disturbed 4 with git, 2 with Perl, and none with Python or awk.
- **Rejected:** The tracer could dequeue the signal. But SIGSTOP discards a pending SIGCONT, so the program would then miss one that the
  task had sent before the pause.
