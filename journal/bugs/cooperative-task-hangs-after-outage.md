# A cooperative task hung after a coordinator outage

- **Found by** a model tester.
- **How it showed:** It missed its own deadline, skipped a send and waited for the reply. 897d5b6f hangs too.
- **Cause:** It was kept although it was disturbed, because killing it at the thaw had [made its counters inexact](cooperative-task-is-killed-between-calls.md).
- **Fix:** Every kill of a disturbed attempt waits until its cooperative connections are inside `receive` or `safepoint`, or for 20 s. Meanwhile those calls get no answer, and its sends are counted but reach no receiver. That also covers a kill for a stall or a timer, which could fall between a reply and the task's own count.
- **Test:** `CooperativeOutageIT`, `HeldCallTest#disturbedCooperativeSenderGoesOnToItsSafepointAndReachesNoReceiver`, `DisturbanceTest#disturbedCommandIsKilledOnlyOnceItsBarrierPermitsIt`.
- **Cost:** The rerun of a cooperative task that reaches no safepoint starts 20 s later.
