# clients-2: `Leave` and `WaitUnneeded` return at once on a closing channel

**Found by** the model that tested the clients.

**How it showed.** A phone was woken nine times, never ran long enough to connect, and was force-closed.

**Cause.** Both counted only open channels. A cooperative close waits for payments and splices.

**Fix.** Both count closing ones. A channel is also `needed` while its close has nothing to wait for but the signatures.

**Tests.** `TestWaitsHoldForAChannelThatIsClosing`.
