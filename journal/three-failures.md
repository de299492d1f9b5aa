# The three scale failures with 30,000 live tasks

**Question.** F1, F2 and F3 last ran with 30,000 live tasks before the stop, the cut, the clocks and the restart of senders were replaced. Do they pass now?
One machine holds about 3,000 such tasks. A hundred two-core machines hold 30,000.
