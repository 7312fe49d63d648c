# known-12: a reorg to a shorter chain with more work is ignored

**Found by** the model that tested the wallet (it was a known limit).

**How it showed.** The node was blind, and showed a coin that the best chain lacked.

**Cause.** A lower tip was always taken for a server that rebuilds its index.

**Fix.** A lower tip is followed if its `chainwork` is more. A reader above the tip is taken back to the fork if its block has no more work than the
tip, which a descendant always has.

**Tests.** `TestAShorterChainWithMoreWorkIsFollowed`, `TestAReaderThatIsAheadOfTheServerWaits`.

btcd gives no `chainwork`, and needs none: the only network that a node accepts is regtest, where btcd gives every block the same work.
