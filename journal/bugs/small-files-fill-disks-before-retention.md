# Small files filled the disks before retention deleted enough

- **Found by:** A model tester.
- **Symptom:** Equal runs with outputs of 32 KiB took both disks to 99%, and run 16 waited in `save` with no cause named.
- **Cause:** A small blob has a record in the pin log and an extent, and the log was compacted at twice its live size. That is three times what
  retention was told, and a compaction needed a fourth. One that did not fit failed every pin.
- **Fix:** The inventory reports the record and the extent. The log is compacted at 1.5 times its live size, a compaction can take the space of the
  extents (`SmallBlobMover`), and one that fails is only repeated later. The peak is thus 1.25 times the reported size. The status of a save names a
  shortage of space.
- **Test:** `BlobStoreTest#smallBlobsTakeLittleMoreSpaceThanTheInventoryReports`,
  `BlobStoreDiskFaultIT#aCompactionTakesTheSpaceOfTheExtentsAndFailsNoRead`, `#aCompactionThatDoesNotFitFailsNoPin`,
  `FullWorkerIT#aSaveThatWaitsForSpaceNamesTheCause`.
- **Cost:** Small files count twice toward the retention limits, and compactions write up to twice as much. Keeping only the record would not help,
  since a rewrite needs the same space again. The status goes by the workers' reports of low space, so it does not name an output that is too large
  for peers with more than half their headroom.
