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
- Masking only whole paths gave zstd's CMake build 0 hits of 105. CMake names the object of an external source after its absolute path. The key now masks that too.

## What a review found

It compiled six sources with 28 sets of pure options, GCC 12, Clang 14 and 17, with and without a prefix map, at two paths. It then looked for objects that differ although neither contains its path.

| Wrong hit | Found by | Change |
| --- | --- | --- |
| Clang's HWASan tags, and `-fsanitize-undefined-strip-path-components` | That comparison | Bound. |
| A `constexpr` hash of `__PRETTY_FUNCTION__` for a lambda, in which Clang names the file | That comparison | The probe looks for the name. Clang 14 leaves it unmapped and 17 maps it, so with a map the objects of Clang before 17 are bound. |
| `-isystem ../x`, which GCC may make absolute | Reading | It needs a probe as well as an equal length. |
| A compressed object that the same command archives and deletes | Reading | A compile with a further tool is bound. |
| A manifest that keeps the depfile got that of one which discards it | Reading | The key has that flag. |

Two differences remain, and neither changes behavior. For an OpenMP `target` region Clang derives a symbol from the source's inode, as it does between two builds at one path. And a prefix map
leaves a `#line` alone that names the *second* checkout, if the first has such a file.

A failed probe was repeated by each further checkout: 160 of libgit2's 245 sources have `__FILE__` only in an unused inline function. A candidate whose task has had one now prevents it.

## Result

Compiles that a second checkout takes from the cache, one run each, on eight shared cores with a load near 80. Without `--fixed-path`, every file equalled that of `ninja` at the same path.

| Project | Hits | ccache 4.7.5 |
| --- | --- | --- |
| zstd, Meson | 46 of 46 | 46 of 46 |
| zstd, CMake | 70 of 78 | 31 of its 76 calls, and all with `base_dir` |
| libgit2, CMake | 34 of 245, since its allocator passes `__FILE__` | 0 |
| libgit2 with `-g` and `--fixed-path` | 245 of 245, in 2.9 s against 10.2 s for the first | 245 in 0.4 s, with `base_dir` and without `-g` |

ccache's `base_dir` also changes the objects, so it compares with `--fixed-path`.

libgit2 1.9.0 with its tests, `-g` and `--fixed-path` later had 649 hits of 658 against ccache's 656, but took 17.7 s against 7.3, and 31.4 s for the first checkout. That is one run on eight cores at a load of 50.
The same checkout takes 3.3 to 4.9 s from the cache, so the probes are the likely difference. They were not timed.
