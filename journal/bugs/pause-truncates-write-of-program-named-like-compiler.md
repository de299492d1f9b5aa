# A pause truncated the write of a program named like a compiler

- **Found by:** a model tester.
- **How it showed:** A user's `gen-cpp` was paused in a write. The run succeeded with 65,536 of 1,048,576 bytes.
- **Cause:** `ProgramKind` took any `*-cpp`, `opt` or `make` in any directory for a compiler, whose calls are not completed. The same
  names, and `node`, `python`, `bin/sh` and the like, exempted a program from the checks for clocks, event waits and child notifications.
- **Fix:** Only a tool in the distribution's directories is exempt from a completion. Elsewhere a name gives a kind only if the executable
  also contains a string of that tool (`ToolSignatures`). A script's commands are looked up on its `PATH` first.
- **Test:** `InterruptedCallTest#programWithTheNameOfAToolGetsItsFullCount`, `ProgramKindTest`
- **Cost and limits:** Such an executable is read once, and its short stops are inspected. A compiler in another directory is rerun like
  any program if its write is shortened or it may not be traced. A wrapper script, such as a shim for `python3`, is judged by its own text.
  The strings of rustc, NVIDIA's tools, mold, nasm, yasm, flex, bison, m4, protoc and ccache were not checked against those programs; a
  wrong one costs a rerun. A program with both a tool's name and its string is still trusted to read no clock.
