# Where the time goes with virtual time and linked outputs

**Question.** The stop, the cut, the clocks, the save and the placement of late tasks have all changed since [the first table](where-time-goes.md). How long does the full build take now,
and why are its last machines last? What is the freeze's p99 when 2,000 workers must all answer, and does a freeze of 30 s discard anything? The slowest of 496 machines cannot be measured on 16.
