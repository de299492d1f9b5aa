# Unused layers failed a task for lack of disk space

- **Found by:** A model tester.
- **Symptom:** The layers of finished builds left a little more than the headroom free. A task that needed more failed after 11 attempts.
- **Cause:** Layers were deleted only if space was low at a check every 30 s, or just before a layer was written.
- **Fix:** An attempt that has lacked space, for its inputs, its command or its save, deletes every unused layer before its shortage is judged.
- **Test:** `FullWorkerIT#unusedLayersMakeRoomForATask`.
- **Limits:** An incoming replica deletes no layer. If it is larger than the free space, it goes elsewhere or waits for up to the ten minutes after which unused layers expire.
