# operator-12: a machine added during a rotation refuses the old token

**Found by** the model that tested the operator's tools.

**How it showed.** The new machine answered `unauthenticated`.

**Cause.** `cluster add` copied `token` alone.

**Fix.** It copies both.

**Tests.** `TestAMachineThatJoinsDuringARotationAcceptsTheOldToken`.
