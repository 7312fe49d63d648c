# relic-3: a starting front listened for seconds before it answered

**Found by** the model that tested restores and the keepers, on the real programs.

**How it showed.** A TCP balancer sent wallets to a new front, where they waited 5 s and detached.

**Cause.** The port was bound before the store was opened, and [roll-14's fix](roll-14-a-young-front-hides-a-loss.md) made that take seconds.

**Fix.** A vault binds its port once to check it, and then not until its store is open.

**Test.** `TestAFrontDoesNotListenWhileItWaitsForItsDatabase`.

**Cost.** None.
