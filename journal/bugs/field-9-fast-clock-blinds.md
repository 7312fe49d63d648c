# field-9: a phone with a fast clock is blind for good

**Found by** the model that replayed other projects' reports.

**How it showed.** It called its server stale while it read a block a second.

**Cause.** The tip's age was its date against our clock.

**Fix.** A tip is no older than the moment at which we watched it arrive. One that came during a sleep or an outage does not count, or a stalled
server would pass for another 24 block times.

**Tests.** `TestAFastClockIsNoStallWhileBlocksCome`.

**Left.** After a start or a sleep such a phone is blind until the next block.
