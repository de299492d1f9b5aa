# Ninja results for checkouts at other paths

## Problem

The cache key held the absolute source and build directories, and a compile through ccache was never cached. A second checkout therefore had no hits. A shared result must
have the bytes of a local build at the second path.

## Options

Only the chosen option was built and measured.

| Option | Outcome |
| --- | --- |
| Mask the path in the key, as ccache's `base_dir` does | Gives the first checkout's `__FILE__` and debug information. |
| Also search the inputs and outputs for the path | Misses `sizeof __FILE__`, a hash of it and a wide string. It suffices for commands with relative paths, as Meson writes them. |
| Also search the sources for `__FILE__` | Every user of `assert` would be bound to its path, even with `NDEBUG`. |
| Execute at two paths and compare | Doubles the cost of a build, and two paths can agree by chance. |
| Preprocess every compile that has absolute paths | Exact, but slows clean builds that nobody shares. |
| Preprocess only when another checkout has a candidate | Chosen. The second checkout pays one probe for each compile, and later ones pay nothing. |

`--fixed-path` adds `-ffile-prefix-map`. Mounting the project at the fixed path was the alternative, but generated files and tests hold the real path.

## Wrong guesses

- The search opened small outputs as blob files. They have none, so the store discarded them as corrupt.
- Masking only whole paths gave zstd's CMake build 0 hits of 105. CMake names the object of an external source after its absolute path. The key now masks that too,
  and the build has not been measured again.

## Result

One run each, on a machine with a load near 250, before the change for CMake's object names:

| Project | Second checkout |
| --- | --- |
| zstd 1.5.7, Meson with ccache | 53 of 53 compiles and links from the cache. The run took 2.8 s, and the first checkout's 25.1 s. |
| 21 edges that use the path in different ways, three checkouts | Every output equals that of `ninja` at the same path. |

The hits were not compared with those of ccache itself.
