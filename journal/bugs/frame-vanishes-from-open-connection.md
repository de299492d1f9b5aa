# A frame vanished from an open connection

- **Found by:** A model reviewer, by reading the code.
- **Symptom:** On the class alone, with little direct memory: frames 1 and 3 arrived, frame 2 did not, and no failure was reported.
- **Cause:** `FrameWriter` dequeued a frame before it allocated its buffer, and Netty only logs an exception of an event-loop task.
- **Fix:** Any failure to allocate or write, also on the sending thread, closes the connection and discards all later frames.
- **Test:** `FrameWriterTest#failedAllocationIsReportedAndNoLaterFrameIsWritten`.
