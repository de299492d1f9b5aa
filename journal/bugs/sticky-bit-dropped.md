# The sticky bit was dropped

- **Found by:** a model tester.
- **How it showed:** A directory staged with mode 1777 was archived with 0777.
- **Cause:** Modes were masked with 0777.
- **Fix:** The mask is 01777.
- **Test:** `NinjaEdgeFilesIT#keepsTheStickyBit`
