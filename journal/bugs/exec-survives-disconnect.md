# An `exec` command survived its client

- **Found by:** a model tester.
- **How it showed:** A command that had redirected its output and not read its input was alive minutes after the client had been killed.
- **Cause:** The keepalives, whose failure reveals a lost client, ended with the output streams.
- **Fix:** A thread of its own sends them until the command exits.
- **Test:** `ExecConnectionIT#disconnectionKillsACommandThatUsesNoneOfItsStreams`
