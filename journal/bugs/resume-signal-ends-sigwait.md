# The thaw's SIGCONT ended a `sigwait`

- **Found by:** a model tester, in the new tracer and its rules.
- **How it showed:** A program that blocks all signals took the SIGCONT for a request to shut down, and a part of its rows was saved.
- **Cause:** The tracer restarts an untimed `sigwait`, whose `EINTR` used to disturb. The detector looked only for a handler of SIGCONT, not
  for a wait.
- **Fix:** A process that blocks SIGCONT and is in such a wait, or has a signalfd, is disturbed by a signal stop.
- **Test:** `DisturbanceTest#stopOfAnyLengthDisturbsItsObservers`
- **Cost and limits:** For a wait that starts after the resume, see `later-sigwait-receives-resume-signal.md`.
