# funds-4: a merchant drew top-ups past its limit by keeping channels closing

**Found by** the model that tested the wallet. It tied up 20,000,000 sat under a limit of 6,000,000.

**Cause.** The rule counted only open channels, and a peer can keep a close waiting.

**Fix.** A closing channel counts toward `max_capacity_sat` until it is closed.

**Cost.** An honest merchant's new channel may get its full top-up only once the old one has closed.

**Test.** `TestAChannelThatIsKeptClosingCountsTowardTheMaximumCapacity`.
