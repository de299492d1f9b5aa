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
A variable that only a script or program reads stays undetected, because `getenv` makes no system call.
