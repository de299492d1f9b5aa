# Concurrent saves of large trees exhausted a worker's heap

- **Found by** a model fixer, from a lead.
- **How it showed:** 16 tasks on one worker each saved 250,000 distinct files, and the worker exited with `OutOfMemoryError`. 8 tasks with 150,000 each succeeded.
- **Cause:** The limit of `saved-small-files-exhaust-worker-heap` was checked only at the pin, after all blobs were in the index.
- **Fix:** From its 10,000th blob on, a save or a received replica is refused while the pinned and reserved blobs are estimated at over 80% of the heap. It is retried like any failure of the store.
- **Test:** `BlobStoreTest#refusesALargeSaveThatDoesNotFitInTheHeapBesideConcurrentOnes`.
