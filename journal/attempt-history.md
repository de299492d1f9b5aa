# Comparing, reproducing and saving attempts

## What an earlier attempt had

`diff` needs the command, environment, inputs and outputs of a superseded attempt, but the state kept only its log.

| Option | Result |
| --- | --- |
| Copy the inputs into each superseded attempt | Rejected: one restart can supersede 2,000 consumers with up to 17,000 inputs each. |
| Infer the changes from the lists of superseded attempts in the history | Rejected: a restart also lists attempts that only became stale, and may list one several times. |
| Order restarts and attempts by running time alone | Rejected: that clock stands still in a pause, where most restarts happen. |
| Each restart's event lists its changes, each attempt has the epoch of its assignment, and a superseded one keeps the digests of up to 16 outputs | Chosen. The state grows with the restarts, not with the inputs. |

From these, `AttemptHistory` rebuilds a view of the run, and the code that decides on reuse answers what the attempt saw at a path. A failed Ninja edge has no observations,
so the paths that the successful side has read are looked up in the failed side's view. The first version then listed the edge's own output as a changed input,
because the compiler looks at the file that it replaces.

## Reproducing a Ninja edge

Commands and binaries contain absolute paths, so rewriting the command would not have been enough. The script mounts the copies at those paths in a private mount
namespace. It cannot create a missing mount point without privileges, and asks for one. A test's own settings come from `ctest --show-only=json-v1` or Meson's
introspection when the script runs. Parsing `CTestTestfile.cmake` would have missed discovered tests, and running CTest during the download would execute a colleague's code unasked.

## The core file

It is gzip over three JSON documents, two of which are made of the HTTP API's records. gzip's checksum finds damage, and `zcat` and `jq` read it. A zip archive would allow reading parts,
but the JDK's `ZipFile` does not verify checksums. The cost is that the prompt holds the whole cut in memory, and that a change of those records must keep
`version-1.jsonl` readable, which `CoreFileTest` checks.
