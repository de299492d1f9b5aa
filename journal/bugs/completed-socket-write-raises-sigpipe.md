# The remainder of a socket write raised SIGPIPE

- **Found by:** a model tester, as a lead.
- **How it showed:** The peer closed its socket after a resume, and the writer died of SIGPIPE instead of getting a short count.
- **Cause:** A socket raises the signal only in a call that has sent nothing, and the remainder was such a call.
- **Fix:** The remainder has `MSG_NOSIGNAL`.
- **Test:** `InterruptedCallTest#remainderOfASocketWriteRaisesNoSigpipe`
