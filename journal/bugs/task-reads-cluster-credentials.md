# By default, a worker without namespaces let tasks read its keys

- **Found by:** A model tester.
- **Symptom:** With `--sandbox none`, to which the default `auto` fell back with a warning, a task read the admin token, the join token and
  node keys.
- **Cause:** Without a mount namespace, a task has the worker's user and the worker's view of the files.
- **Fix:** The default is `namespaces`, so such a worker refuses to start and names the option. The tester's script passes `--sandbox none`
  itself and still shows the leak, which remains for that explicit setting: file modes cannot separate two processes of one user, and
  Landlock can only allow paths, so hiding a directory would also hide every file that is later created in one of its ancestors, such as
  `/tmp`. See [the attempt](task-without-namespaces-reads-credentials.md).
- **Test:** `NodePropertiesTest#workerRequiresNamespacesByDefault`.
- **Cost:** A worker in a container without namespaces needs `--sandbox none`.
