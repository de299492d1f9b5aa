# The web page made false statements

A model tester found seven faults at 897d5b6f. Each test is in `web/src/test/js/statement-tests.js`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A task that the end of the run had stopped "lost its worker". | See explain-blames-healthy-worker.md. | The stored cause is shown. |
| "Set a breakpoint on t2.", although only `t1` was sent. | The field was read and cleared after the request. | The notice names what was sent, and a changed field is kept. |
| A step without a worker "is running". | The text was fixed. | It comes from the task's state, and names what the task waits on. |
| The error of a condition was hidden. | `condition_error` was never shown. | The hit shows it. |
| A refusal vanished after three later notices. | The limit on notices applied to refusals too. | A refusal stays until it is dismissed. |
| A timed pause looked permanent. | `pause_ttl_ms` was never shown. | The card shows the limit. |

The seventh is killed-task-is-shown-as-frozen.
