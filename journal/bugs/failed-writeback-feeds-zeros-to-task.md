# A task read zeros after a failed write-back, and succeeded

- **Found by:** A model fixer, from a lead that `failed-writeback-saves-zeroed-output` had left.
- **Symptom:** The disk failed writes for a moment, and the pages of an intermediate file or a layer were then evicted. The task counted 0 rows instead of
  2,000,000, and that result was saved. It needs ext4 with `dioread_lock`.
- **Cause:** Only outputs and logs were asked for their write-back error. A deleted file cannot be asked.
- **Fix:** `WritebackMonitor` counts the errors of the whole file system. An attempt during which the count has risen is lost, and every layer is created again.
  `syncfs` on a volatile overlay reports those errors and writes nothing, so the worker keeps a directory of its trial overlay open. Without one it syncs the file system itself.
- **Test:** `NodeDiskFaultIT#resultOfAnIntermediateFileWhoseWritebackHasFailedIsNotSaved` and `#resultOfALayerWhoseWritebackHasFailedIsNotSaved`.
- **Cost:** A write-back error of any program on that file system reruns the worker's attempts, frozen ones too. A worker without overlays, as with `--sandbox none`, calls `syncfs`
  before it saves a result, which waits for every dirty page of that file system.
- **Limits:** Before Linux 5.8 `syncfs` reports no such error. Host files on other file systems are not covered.
