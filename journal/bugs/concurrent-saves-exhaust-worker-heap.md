# Concurrent saves of large trees exhausted a worker's heap

- **Found by** a model fixer, from a lead.
- **How it showed:** 16 tasks on one worker each saved 250,000 distinct files, and the worker exited with `OutOfMemoryError`. 8 tasks with 150,000 each succeeded.
- **Cause:** The limit of `saved-small-files-exhaust-worker-heap` was checked only at the pin, after all blobs were in the index.
- **Fix:** From its 10,000th blob on, a save or a received replica is refused while the pinned and reserved blobs are estimated at over 80% of the heap. It is retried like any failure of the store.
  That alone did not suffice: `TreeScanner` kept a path and an entry for each file, which raised the heap of a blob to about 700 bytes. It now keeps only those of the declared outputs.
- **Result:** With a heap of 256 MiB, 10 tasks of 90,000 files ended the worker after about a minute. Now it was still alive after 200 s, two tasks had succeeded, and the others, of which
  at most one more fits, were being retried with that message. Saves that compete for the heap repeat much work.
- **Test:** `BlobStoreTest#refusesALargeSaveThatDoesNotFitInTheHeapBesideConcurrentOnes`.
