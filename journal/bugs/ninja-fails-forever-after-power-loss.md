# Every build failed after a power loss

**Found by** a model tester. Each later build exited with "app changed while it was being read".

**Cause.** The upload compared the emptied file with its cached digest, which nothing dropped. A damaged blob of the
state was not replaced either.

**Fix.** See [ninja-trusts-output-emptied-by-power-loss](ninja-trusts-output-emptied-by-power-loss.md).
`StateDirectory.writeBlob` replaces a blob with other content.

**Test.** `PowerLossTest`.
