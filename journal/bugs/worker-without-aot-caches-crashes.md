# A worker without start-up caches crashed with SIGSEGV

- **Found by:** A model tester.
- **Symptom:** With `FREEZEFRAME_AOT_CACHES=0` and `--sandbox none`, five of five starts died at the trial sandbox, without a message.
- **Cause:** A sandbox's parent thread closes the JVM's descriptors in its private table, including that of the JDK's `lib/modules`. If it was then the first
  to need a class of the JDK, the read failed, so did that of the exception's class, and the JVM recursed until its stack overflowed.
- **Fix:** The thread keeps that descriptor.
- **Test:** `ParentDescriptorsTest#keepsTheRuntimeImage`.
