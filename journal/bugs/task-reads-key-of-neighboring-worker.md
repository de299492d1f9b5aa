# A task read the key of another worker on its machine

- **Found by:** A model tester.
- **Symptom:** With two workers set up by the deployment guide, a task in a namespace read the private key of the other one.
- **Cause:** Only the directory of its own worker was hidden, unless `hidden-siblings` was set.
- **Fix:** The directories of nodes and clusters beside it are recognized by their files and hidden, and so are `client.json`, `join-token`
  and the worker's `--token-file`. A node in another parent directory is not found, so the guide asks for one parent.
  A path that is deleted during a launch is skipped, as the guide deletes the token while tasks run.
- **Test:** `PrivateFilesTest`. Every launch through `LauncherFixture` hides a deleted path.
- **Cost:** A listing of the parent directory for each task, and a mount for each neighbor.
