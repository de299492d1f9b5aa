# Impure results came from the cache

**Found by** a model tester. `clang --config FILE` with `-march=native` in that file was a cache hit, and so was an
archive whose members kept their dates after `ranlib -D`.

**Cause.** `PureEdges` had a list of impure options, so an unknown one counted as pure. `ResultPurity` read only the
first member of an archive, its symbol table.

**Fix.** `PureOptions` lists the pure options, also inside `-Wl,`, `-Wa,`, `-Wp,` and response files, and any other
prevents caching. The worker applies the list to each `.cfg` file that a task reads, since Clang finds one without an
option. `OutputTimestamps` reads the header of every member.

**Test.** `PureEdgesTest.otherCommandsAreNot`, `OutputTimestampsTest` and
`HostObservationTest.optionsInAConfigurationFileCanMakeAResultImpure`.

**Cost.** A command with a harmless option that the list lacks is not cached.
