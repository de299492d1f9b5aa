# A Ninja edge's background job was killed before it had written

- **Found by** a model tester.
- **How it showed:** An edge ran `(sleep 1; echo rows >>table.txt) >/dev/null 2>&1 &`. The job was killed at the shell's exit, and the build succeeded without the rows.
- **Cause:** The fix of `background-job-killed-before-output` applied only to tasks without an overlay.
- **Fix:** An edge waits up to 30 s until only servers and passive jobs are left, and otherwise fails. It does not wait for a server to become idle: other edges
  can reach one such as sccache, which would write their outputs into this edge's overlay. Tests declare no outputs, and wait for no job.
- **Test:** `BackgroundProcessTest#buildEdgeWaitsForItsRedirectedJobButNotForAServer`.
- **Cost:** An edge that leaves an endless job which is no server now fails, although it succeeds under ninja. What an edge's server would write later is lost, as
  in `idle-server-killed-before-output`.
