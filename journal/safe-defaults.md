# Secrets, modes, machine IDs and the client's environment

**Problem.** The docs of 817b4cac described four behaviors that leak or give a wrong result under default settings. A model tester reproduced three of them.

## Secrets in uploads

An ignored `.env` was uploaded without notice, and a viewer could read it through `build-results`.

| Option | Decision |
| --- | --- |
| Leave out everything that Git ignores | Rejected. Build directories, fetched subprojects and generated headers are ignored too. |
| Leave out everything that looks like a secret | Rejected. TLS libraries keep hundreds of keys for their tests. |
| Leave out what looks like a secret unless Git tracks it or the user names it | Chosen. Git runs only when a candidate is found. |

Leaving a file out can itself change a result: `[ -f .env ] && . .env` succeeds either way. A placeholder file would only give another wrong
result. Ninja edges are observed, so the command fails if one has looked for an omitted path. Workflow tasks are not, and get only the notice at submission.
An edge that runs without the observation filter is not checked either.

A first draft checked names while reading packs. Packs are cached by content, so `mv .env.example .env` would have passed; names are now checked in the listing.

## Modes

Keeping every mode was rejected: a read-only output would break consumers that edit their copy, and a group-writable umask would give equal trees different digests.
Only modes that deny others read access are recorded, with the owner's read and write bits added.

## Machine IDs

| Option | Decision |
| --- | --- |
| Derive the default from `boot_id` | Rejected. The ID is saved, so a container created after a reboot would differ from its older neighbors. `drain` would also need an opaque name. |
| The leader refuses two machine IDs with one `boot_id` | Rejected. Virtual machines resumed from one memory image share it. |
| The host name is the default only in the initial UTS namespace | Chosen. A container must say which machine it is on. |

Virtual machines that share a physical disk remain undetectable.

## The client's environment

Passing everything would publish tokens to every viewer, and give each shell its own cache keys. Passing nothing dropped `SOURCE_DATE_EPOCH`.
Tasks now get the variables that compilers and nested builds document, and a command that expands another set variable is refused.
`getenv` makes no system call, so a read by a script or program cannot be observed.

| Option for scripts | Decision |
| --- | --- |
| Search every file that a task has read | Rejected by reasoning. A compile reads `getenv("X")` without calling it, and `cp` reads a script. |
| Search the scripts that a command names as its program or to an interpreter | Chosen. It precedes the run, so it covers `--detach`. |
| Only the scripts inside the upload | Built first. Its own test lost the variable: outside Git, a script that the manifest does not declare is a host file. |
| Count `HOME`, `USER`, `TERM` and the locale | Rejected. Nearly every `configure` mentions them. |

That search is the attempt for `program-misses-variable-of-client`, whose test still fails with it: `printenv RELEASE` has no text to search.

## Archives

A tar, zip, gzip, bzip2 or xz file is now expanded, up to 32 MiB, and its entries get the checks of ordinary files. Source releases contain keys for their tests, and a
downloaded one is untracked, so such an entry counts only if its tar mode is private. A token of a cluster and a `.ssh` directory always count.
A large file's acceptance was cached by its content, so one `--include` would have held for all later builds. A recognized file is no longer cached.

It has a cost: in a review, one bzip2 or xz archive of 32 MB took a first build from 1.9 s to 6.2 or 5.2 s, at a load of 200.

One level of expansion does not end the kind: `nested-archive-hides-secret` wraps the token twice, and encryption or another format would do the same.

## The workers' configuration and data files

Only files that looked installed were compared, because a log or counter that tasks change also has several versions. Requiring one of those would fail the next run.
Any other file now counts as mixed if the workers differ in it and each version that a task has read is still on some worker, which a changed file's is not. Absence counts only below `/etc`.

If all workers agree and the client differs, the workers' version counts, as it does for programs, and the command names the file. A refusal would rule out every client with another distribution.

## The rows of the review

| Behavior of 817b4cac | Now | Test |
| --- | --- | --- |
| `/tmp` is the host's | Fixed | `PrivateSandboxIT`, `HostIsolationTest` |
| Deleting a mount point detaches it | Fixed | `PrivateSandboxIT#edgeRunsAgainIfItsCheckoutIsReplacedDuringAPause`, `HostIsolationTest` |
| A Ninja edge kills a server at once | Fixed, with two known issues for timers that the kernel does not show | `BackgroundProcessTest`, `DeclaredPathsIT` |
| Secrets are uploaded, and viewers read them | Fixed, with `nested-archive-hides-secret` | `UploadedCredentialsIT` |
| Modes are not kept | Fixed | `FileTreesTest#keepsPrivateFilesPrivate` |
| The client's environment is dropped | Fixed, with `program-misses-variable-of-client` | `NinjaFilesIT`, `ClientEnvironmentTest` |
| `install` writes on a worker | Fixed | `NinjaLocalEdgesIT` |
| Configuration and data files are not compared | Fixed | `ToolchainIT#tasksUseOneVersionOfAConfigurationFile` |
| No regeneration after changes during two generations | Fixed, except for Meson's own files in `meson-private` | `ManifestRegeneratorTest` |
| A task overruns its PIDs | `overrun-pid-range-shares-file-name`, with [two attempts](task-pids.md#with-a-private-tmp) | `PrivateSandboxIT` |
| `machine` defaults to the host name | Fixed | `DeploymentIT#workerInAContainerNeedsAMachineId` |
