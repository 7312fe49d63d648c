# connectors-12: with btcd's limited user the fallback is never used

**Found by** the model that tested the connectors.

**How it showed.** The node stayed blind beside a sound server.

**Cause.** A server that refused `getblockchaininfo` counted as dead.

**Fix.** Its height then comes from `getblockcount`.

**Tests.** `TestAFallbackWithALimitedUserTakesOver`.
