# A damaged Ninja layer gave a wrong output and entered the cache

- **Found by** a model tester, and from a lead.
- **How it showed:** A bit flips in a layer that a worker has kept from an earlier build. The next build compiled the damaged file and succeeded, and the cache served that object for the intact source.
- **Cause:** `LayerCache` verified a layer only while it wrote it.
- **Fix:** `LayerFingerprint` hashes every name, mode and content after the creation, and again before another run uses the layer. Within a run it repeats the check at intervals of
  50 times its duration. A damaged layer, and one that is stacked on it, is created again; its present users keep it.
- **Rejected:** A first version compared only inodes and ctimes. It passed the case, but a media error changes neither.
- **Cost:** Each worker reads a layer once more after writing it, and once in each further run. That time has not been measured.
- **Limit:** As with the copy of an input, damage after the last check can reach a task.
- **Test:** `DamagedLayerIT`.
