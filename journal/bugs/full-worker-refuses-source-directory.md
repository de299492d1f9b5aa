# One full worker made some directories unsubmittable

- **Found by:** A model tester.
- **Symptom:** With one of three workers full, every submission from certain directories exited with code 5.
- **Cause:** The plan of an upload ignored free space, and the client's nine placement keys depended only on the directory.
- **Fix:** The plan passes over workers that are low on space. Later retries use random keys, for workers that fail for another reason.
- **Test:** `FullWorkerIT#uploadsAvoidTheFullWorker`.
- **Cost:** One ping for each planned worker, and 100 ms if fewer than two machines have space.
