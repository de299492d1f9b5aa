# An edit through `exec` corrupted the saved copy

- **Found by:** a model tester.
- **How it showed:** The artifact was listed on two machines, and the loss of the peer lost it.
- **Cause:** The save linked the sandbox's file into the store.
- **Fix:** The save copies each file once from the buffers that it hashes, and peers get the stored copy. Cost: a save needs the outputs' size once more, and the transfer starts after the copy.
- **Test:** `BundleSaveTest#aLaterWriteToTheFileChangesNeitherCopy`, which replaces the test that required the link
