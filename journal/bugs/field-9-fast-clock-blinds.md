# field-9: a phone with a fast clock is blind for good

**Found by** the model that replayed other projects' reports.

**How it showed.** It called its server stale while it read a block a second.

**Cause.** The tip's age was its date against our clock.

**Fix.** A tip is no older than the moment at which we watched it arrive. One that came during a sleep or an outage does not count, or a stalled
server would pass for another 24 block times.

After a start or a sleep the phone has watched nothing arrive. So it goes by its server's clock where its own is over 30 s ahead: the `Date` of an answer, or btcd's `getnettotals`.

**Not chosen.** The same for a hub. A server whose clock is slow would hide its own stall from it, and a hub forwards on what it sees. With a fast clock it says that it is blind until the next block.

**Tests.** `TestAFastClockIsNoStallWhileBlocksCome`, `TestAPhoneWithAFastClockSeesFromItsStart`.
