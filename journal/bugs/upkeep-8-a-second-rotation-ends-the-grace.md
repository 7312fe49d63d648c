# upkeep-8: a second rotation ended the grace

Found by the model that tested a hub's upkeep.

**How it showed.** The secret in use was `unauthenticated` at once.

**Cause.** A token stored one former secret.

**Fix.** It keeps up to 16, each until its own time or the end of a shorter grace.

**Test.** `TestASecondRotationLeavesTheFirstGrace`.

**Cost.** Before `cluster finalize`, a second rotation within a grace is refused as `conflict`.
