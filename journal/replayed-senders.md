# Replayed senders

## Problem

A sender that ran again superseded its receivers, and they theirs. Killing one worker of a channel graph reran 1,201 of 1,202 tasks, although
most senders would have sent the same messages again.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| Who compares? | The receiver reads the new log from its start | Not built. A finished receiver has no worker, so it needs a second mechanism, and each prefix crosses the network again. |
| | The sender's worker, against checksums in the replicated state | Chosen. One mechanism, and the replay knows when it has caught up. It starts only once all live receivers have reported. |
| Which checksum? | One of the whole prefix | Finds a difference in the first message only at the last. |
| | One after 1, 2, 4, ... messages | Chosen. CRC-32C with CRC-32, because it is computed under the worker's channel lock. |
| Where does the order of deliveries survive? | In the copy of the messages, every 200 ms | Not built. The end would be missing in every busy graph. |
| | With the messages, at their receivers | Not built. Each receiver keeps all of it, and of two neighbors that die together the first has none. |
| | On a peer, acknowledged before each send | Not built. It adds a round trip to each hop, and makes messages depend on a third worker. |
| | On two peers, sent just ahead of the messages | Chosen. With one, a worker and its first peer could not die together. A lost end is noticed, and costs the reruns that every loss used to cost. |
| What does a difference supersede? | Only the receiver of that channel | Built first, and dropped on reflection. Two channels that differ are reported one after the other, so a task downstream of both could run twice. |
| | All receivers that still await the replay | Chosen. A task that also sends timings to a monitor therefore loses its other receivers, unless their prefixes came first. |

Equal messages are not enough on a cycle. The answers to a replay's old messages are already in its inputs, so a replay that polls gets an answer before it has sent the
request. Its messages can still be equal, while its output describes an execution that cannot happen. So the history also records the sends, and a
delivery waits for them. The simulator checks that the final attempts of each run have a causal order.

A restart promises that nothing of the old attempt is visible once it is acknowledged. So it suspends what a loss would leave running. It gives a
sender on a cycle no replay: that would be fed answers to the old attempt, and the checksums show only later whether its own requests were the same.
Checksums in the history's send events would lift that.

That was considered again in the review and left unbuilt. Every send on a cycle would be checksummed and the history would grow fivefold. And most restarts change the task,
so the usual debug cycle would get a third attempt and a wait for the first differing message, where the whole cycle now starts again at once. It is the known issue `restart-reruns-cycle`.

| Question | Option | Verdict |
| --- | --- | --- |
| A replay is lost too | Supersede its receivers | Built first. Replays spread over all workers, so any second loss during the catch-up reran the whole graph. |
| | Its successor follows the replay's own history | Not built. That history ends where the replay was lost, before the receivers' prefixes. |
| | Its successor follows the same history (`followed_attempt`) | Chosen. It is safe only if the lost replay never left that history, so the state releases unawaited replays before each loss. |
| A replay waits where its predecessor sent | Twice the receivers' running time | Kept as the outer bound. Alone, it would stall a run of an hour for two more. |
| | Twice the predecessor's longest interval between two sends, plus 15 s | Added. The history records only new maxima. |
| | Off a cycle, never wait | Added. There the history only picks the sender, since a restarted task may be another program. A poller's interleaving of sends is no longer reproduced there. |
| What does a cut show meanwhile? | `sent` equal to `received` | Built first. It hid messages beyond the prefix, and the checker had to skip the sender's counter. |
| | The larger of the two, and `unrepeated` | Chosen. The sender's real count is their difference. |

## What failed

| Attempt | Failure |
| --- | --- |
| Replaying a disturbed sender | The replay holds its receivers, which disturbs the next member of the cycle. Two scripted cycles ran once more each. It gets no replay now. |
| Bounding the waits by the predecessor's recorded duration | A wall clock that steps at a failover made that 13 days. The bounds now come from the receivers' own measured times. |
| The position of a rerun by the run's running time | It stands still while a new leader's wall clock is behind, and 1 of 600 simulated cycles hung. The run's clock now adds what it has measured. |
| Counting every wait of a replay toward its limit | Under faults at a load of 245, a replay reached that limit, presumably in an outage. Only waits that the run's clock counts add up now. |
| Waiting for the next delivery's credit | The buffers of the other channels kept all of it, so a message of 300 kB never arrived. |
| Abandoning a replay in its own step | On a cycle that superseded the stepping attempt, in 1 of 1,500 seeds. It now waits for the resume. |
| Suspending while the plan was still being traversed | A restart on a cycle named a receiver as superseded that had consumed nothing and rightly continued. F2 reported that three times in 210 restarts. The plan now keeps only what a remaining replay reaches. |
| Uploading the history only with frames | A repeated prefix travels in no frame, so a replay that was lost right after it had caught up left no history, in 1 of 600 seeds with two crashes. |
| Replaying a restarted task that was itself suspended | It needs the messages of suspended tasks, which wait for it. Found by reading. |
| Assuming that the slow start of a ring of 300 broke because of the histories | It failed in 1 of 12 seeds with and without them. Keeping idle connections in the simulator did not help either. A worker rechecked a round only every 40 ms of a 200 ms interval, which made the round slow and held the calls. With a 32nd of the interval, 40 of 40 seeds pass. |
| An optional replay endpoint | The simulated fleet has channels in its graphs but no endpoint, and would have thrown at the first loss. Found by reading. |

## Results

1,200 C tasks on 8 workers of one machine, with a load of about 300. Each sends to two others, and its messages depend on the order of its two inputs. One worker is killed
after about 15 of 40 rounds. One run each.

| | The previous release | With replays |
| --- | --- | --- |
| Tasks on the killed worker | 150 | 150 |
| Tasks that ran again | 1,200 | 150 |
| From the kill to the success, including 15 s until the fence | 39 s | 37 s |

The wall time is the same, because these tasks advance in lockstep and the replay takes as long as the original. The gain is the work of the others.

`all-live --scale 0.04 --repeatable-messages --heartbeat-rate 1` has 1,202 tasks. It ran on 12 workers that shared 8 cores, with a load of about 150 on the machine's 32, and the first SIGKILL came 15 s after all tasks
had started. One run each, and the benchmark verified every channel. The previous release reran 1,201 tasks in the first case.

| Killed | Tasks lost | Tasks that ran again | From the first kill until no replay was awaited |
| --- | --- | --- | --- |
| One worker | 101 | 101 | 30 s, of which 15 s until the fence |
| A second one 18 s later, while 152 channels awaited replays | 201 | 201 | 50 s |

| Freeze of 600 tasks on 6 workers, 100 pauses, loads of 52 to 109, alternating | p50 | p99 |
| --- | --- | --- |
| Without replays, three runs | 51, 29, 32 ms | 155, 90, 96 ms |
| With them, two runs | 28, 31 ms | 118, 83 ms |

| Simulated | Result |
| --- | --- |
| Random deterministic graphs with cycles and fan-in, and one or two workers that crash together or up to 6 s apart | In 4,000 seeds only their own tasks run again |
| Deterministic, polling and differing senders under random faults and commands | 1,499 of 1,500 seeds passed, with 1,803 repeated prefixes and 62 suspended receivers that continued. The other is the step above. |
| The same after the review, also with small steps and with moves | 5,898 of 5,900 seeds passed. In one, a retry waited for minutes because it avoided one machine and was isolated from the other, which does not involve replays. In the other, a computation that began at 5% of the speed outlasted the progress check. |

| Old test | Now |
| --- | --- |
| `endOfStreamCountsAsConsumption` restarted a sender that closes its channel at once, which now disturbs nobody | The second attempt sends a message instead, and the receiver has to run again |
| `InjectedDefectTest` found messages without an epoch in one of its first 200 seeds, which the new frames have changed | Each seed also runs a replay scenario, which has far more messages |
| The fault checker allowed one rerun for each loss | One more for the lost task itself if it is on a cycle. A finished receiver of the lost attempt may also be superseded after the replay has started, unless it has received from that replay. |
| The fault checker required every attempt in a restart's reply to stop for good | A stale receiver may continue if the records show that it had consumed nothing superseded, other than the restarted task's repeatable messages |

## Costs

- A task with a history sends two more frames for each frame of messages. The message rates have not been measured since. `TaskApiIT` would show that cost, because its two tasks form a cycle.
- Each delivered message is checksummed.
- A sender that differs runs until that shows, and on a cycle it then runs a third time.
- The timeouts of the tasks downstream stand still for as long as the lost attempt had run, unless the replay ends earlier.

## A regression: a receiver that holds its sender's disk space

A sender that lacks disk space, while tasks of its run hold it and wait for messages, is meant to start first the next time. That relied on its loss superseding its receivers.
With replays they stayed, so the sender waited twice for a minute and failed, also where it could have succeeded. A cycle that cannot fit failed after 145 s instead of 77.
The worker now marks such a loss (`Termination.blocked_by_receivers`), and it gets no replay. `FullDiskIT#receiverGivesUpTheSpaceThatItsSenderLacks` is its test.
