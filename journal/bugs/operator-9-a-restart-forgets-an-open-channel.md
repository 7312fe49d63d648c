# operator-9: a restart makes a restored node forget that a peer has yet to close

**Found** by the model that tested the operator's tools: every figure was 0, and `incomplete` was empty.

**Cause.** The count of a peer's lost channels was kept for one connection.

**Fix.** It is stored in the peer's lead. It falls when a close is found, or when a connection has lasted 3 s and re-established fewer.

**Test.** `TestARestartForgetsNoChannelThatAPeerHasYetToClose`. **Cost.** A write for each lost channel, for peers that we dial.
