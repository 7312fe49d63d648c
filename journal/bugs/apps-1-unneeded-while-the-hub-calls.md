# apps-1: `WaitUnneeded` returns while the hub's roll call is unread

**Found by** the model that tested apps and held a record to the promises.

**How it showed.** A woken wallet missed every settlement.

**Cause.** The channel was `online` from before the sleep, and was read while the shard held its messages.

**Fix.** The 2 s begin once the peer has been heard after the call began, and the shard has taken that.

**Tests.** `TestAPhoneIsNotUnneededUntilItHasHeardItsHub`.
