# clients-8: `from_start` fails with `not_found` on a busy node

**Found by** the model that tested the clients.

**How it showed.** Half of 30 subscriptions ended before their first event.

**Cause.** Each new event dropped the oldest, between the call that found it and the one that read it.

**Fix.** A group stores 10,000 events more than it promises, and `from_start` begins at the promised ones. So the first cursor is good for a while
too. A log from an earlier release has no such slack, and gains it.

**Tests.** `TestTheOldestEventCanStillBeReadAfterNewOnes`. `TestTheLogIsBoundedAndSaysWhatItHasDropped` counts the slack.

**Cost.** A tenth more stored events.
