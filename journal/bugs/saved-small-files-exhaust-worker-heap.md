# Saved small files exhausted a worker's heap

- **Found by:** a model tester.
- **How it showed:** With a heap of 128 MiB, the seventh run with 30,000 small files ended both workers, which then often could not start.
- **Cause:** Each pinned blob has index entries, and nothing bounded their number.
- **Fix:** That memory is a third budget of retention, and a worker refuses a pin beyond two thirds of its heap, since copies are not spread evenly. The 512 bytes for each blob are an estimate from the case. Cost: runs with millions of files are deleted or refused earlier.
- **Test:** `BlobStoreTest#pinsNoBlobWhoseIndexWouldExceedItsPartOfTheHeap`, `DiskUsageTest#countsTheMemoryOfEachWorkerOnASharedFileSystem`
