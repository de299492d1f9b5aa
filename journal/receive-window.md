# Bounding a receiver's memory

## Problem

A collector can have 10,000 senders, and a worker has about 100 MiB. A pull on an idle channel waits indefinitely, and its answer can
arrive at any time, so every outstanding pull is memory that has been promised.

## Options

The first three were rejected on paper.

| Option | Result |
| --- | --- |
| A window of 128 KiB per channel | 1.2 GiB for a frozen collector |
| One budget for all pulls | Idle channels hold the whole budget, and busy ones never get any |
| The sender announces data, then the receiver pulls it | Bounded, but two network round trips for every message |
| A small share per channel, and a common budget for known backlogs | One round trip for a message that fits the share, two otherwise |

Transferring byte ranges instead of whole records looked simpler, since a sender would not parse its log. It deadlocks when the budget
fills with partial records of different senders, so answers hold whole records and name the size of the next one.

## Choice

The last option. In `ReceiveWindowTest` (simulated), a collector with 10,000 senders and 30 MB waiting prefetches less than 2 MiB.

Credit that is granted to a sender just before a partition would be held until TCP gives up, and would stall every other backlog. It
expires after 500 ms. The late answer is still accepted, because dropping it would never finish a 4 MiB message on a slow link. The
budget can therefore be exceeded by one pull per sender that was cut off.
