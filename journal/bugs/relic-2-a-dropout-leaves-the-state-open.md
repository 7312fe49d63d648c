# relic-2: a dropout of 2.5 s leaves a stopping wallet's state open

Found by the model that tested the fix of [sealed-6](sealed-6-a-woken-phone-waits-on-a-dead-connection.md), which caused it. The kept connection stalled and survived, while new ones failed at once.

**Cause.** The failure of the new dial ended the call, and closed a connection that was about to answer. We had thought that case too rare to wait for.

**Fix.** While the kept connection is out, a failed dial or a `Busy` ends nothing, and is tried again every 1.5 s.

**Test.** `TestACallOutlastsADropout`.

**Cost.** With a dead connection and no network, a call fails at its deadline, as it did in 0.6.0.
