# A slow upload lost its own parts

- **Found by:** a model tester.
- **How it showed:** On a slow link, `submit` started again after all bytes had arrived.
- **Cause:** The parts of a large upload are uploads of their own, which the leader unpins after ten minutes.
- **Fix:** The client pins each finished part again every two minutes until the last one has arrived.
- **Test:** `TransferPartsTest`
