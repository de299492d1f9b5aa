# A large input directory exhausted a worker's heap

- **Found by:** a model tester.
- **How it showed:** 64 attempts on one worker each read a directory of 250,000 files, and the worker ended with `OutOfMemoryError`.
- **Cause:** Each attempt built maps of all blobs of its inputs, and nothing bounded their sum.
- **Fix:** An attempt measures the listings level by level, and holds a share of one budget for them. It gives the share back before it asks for a larger one, and before it waits for disk space during a pause. Cost: attempts with large trees are prepared a few at a time.
- **Test:** `LargeInputTreeIT#manyTasksReadOneLargeDirectoryInASmallHeap`
