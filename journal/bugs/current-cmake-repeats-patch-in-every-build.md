# A current CMake repeated a patch in every build

- **Found by:** a model tester.
- **How it showed:** With CMake 4.4, the patch step of an `ExternalProject` ran again in a build without changes, and applied its patch twice.
- **Cause:** The libuv in `execute_process` creates an io_uring for `epoll_ctl`. A ring can access files unobserved, so the edge was
  never up to date.
- **Fix:** In an observed task, `io_uring_setup` fails with `ENOSYS` for `cmake`, `ctest` and `cpack`, whose libuv then makes plain calls.
  Every other program still gets its ring, and is unobservable.
- **Test:** `RootObservationTest#refusesTheRingOfCMakeAndStillObservesIt`
