# history-1: a peer that will not splice grows its penalty history without limit

Open. A [renewal](../penalty-history.md#bounding-it) needs the peer's signature. Failing its HTLCs would not help, because an incoming HTLC is in a commitment before it can be failed.
Only a close frees the history, and the node leaves that decision to the operator. `TestOpenBugAPeerThatCannotSpliceGrowsItsPenaltyHistory` shows it.
