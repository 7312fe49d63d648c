# links-4: a splice that is mined and never locked raises no alarm

**Found by** the model that tested the links with other nodes. Core Lightning stops watching a splice once it is told to close, and 2,600,000 sat waited unsaid.

**Cause.** The fault is the peer's, and BOLT 2 has no way to lock without it. Ours was that any candidate in a block counted as on its way.

**Fix.** A standard splice that is 144 deep, with its peer online, has an alarm that advises a force-close. The fault is in the manual's list for Core Lightning.

**Test.** `TestASpliceThatThePeerNeverLocksHasAnAlarm`.
