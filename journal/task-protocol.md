# The task socket protocol

## Problem

Recording a cut is on the freeze's critical path, and one channel has to carry 20,000 messages per second without batching. The
first plan had an unacknowledged `send`: a frame counts once it is written, so the worker drains every socket before it records.

## Options

| Option | Recording a cut | Weakness |
| --- | --- | --- |
| Unacknowledged `send`, sockets on Netty's data thread | A hand-off to a thread that also encrypts blobs, then an accept and a read per connection | Frames in two connections of one task have no order. An error has no call to fail. |
| Every call acknowledged | A copy of counters on the control thread | A round trip per `send` |

Only the second was built. `receive` needs a round trip in either design, because a client-side buffer would falsify the counters, so
the first could not have raised the rate of a channel. With acknowledgements, an unread frame is a call that has not returned, and
may take effect after the resume.

## What the round trip cost

The guess was 30 µs per round trip. On this virtual machine two C processes that only bounce 128 bytes over a Unix socket reached
12,600 to 13,600 round trips per second, about 78 µs each. The blocking design could not meet the target however lean it was.
Polling instead of sleeping recovers most of that time, so it is the cost of waking a thread.

Messages of 100 bytes per second: two workers and both Java clients in one JVM, TLS over loopback, 32 vCPUs shared with other work
(load average 13 to 49), range of all runs.

| Variant | Runs | One per call | 100 per call |
| --- | --- | --- | --- |
| Both sides block | 6 | 10,300 to 12,100 | 0.69 to 1.05 million |
| Only the worker polls | 6 | 20,200 to 26,900 | 0.91 to 1.27 million |
| Only the Java client polls | 3 | 20,000 to 26,000 | 0.78 to 1.33 million |
| Both poll | 6 | 34,600 to 71,100 | 0.45 to 1.34 million |

## Choice

Both poll, and only during a burst: the worker for 150 µs after 16 requests that close together, the client for 100 µs when calls
start that close together. A task that makes a thousand evenly spaced calls per second causes no polling. Neither polls with two or
fewer processors, where it would take the processor from the other side.

## Other findings

- Closing the gate and recording took 15 to 60 µs at p50 and 170 to 690 µs at p99, over runs of 2,000 cuts while a sender flooded a
  queue of 2 to 6 million messages. The *first* cut of a JVM took 17 to 28 ms, loading classes, and that is the pause that an
  engineer sees. Recording an empty cut at start-up brought it to 1.3 ms (one run).
- The closed gate first withheld every `connect`. The libraries open a further connection when two threads call at once, so a
  cooperative task could have blocked there, short of its safepoint, for the whole pause. Review found it. Only a cooperative
  `connect` waits now.
- A socket address holds 108 bytes and a data directory can be longer, so the worker binds through `/proc/PID/fd`.
