# What may raise a fee?

Elapsed blocks used to stand for three different facts. Each now has its own evidence.

| Conclusion | Evidence |
| --- | --- |
| Our bid was too low | A block that lacks it, while it was valid. That counts whether or not we ran |
| The market stays dear, so a patient limit may rise | Sightings of a dear estimate. A gap counts for 18 blocks at most |
| This is the market's rate | A server that is within 2 blocks of the tip said so in the last 10 minutes. On a light phone it must be independent |

The first two pull in opposite directions for a phone that sleeps: a penalty must rise over blocks that it did not see, and a sweep must not.

## Options

- **Doubling a penalty at each run.** The hub could burn the phone's money by waking it. A run doubles only toward what the height makes due.
- **Taking the hub's estimate when there is no other.** The hub is the adversary of every transaction that has a deadline.
- **Waiting for an estimate before every transaction.** A server may never have one. A cooperative close goes ahead at 10 sat/vB at most, and claims at the last rate, which is forgotten after 144 blocks.
- **Counting only blocks that the node saw.** A phone that runs once a day would then need 144 days for one doubling.
