# unlisted-18: a node whose clock was over two days slow punished no cheat

**Known** from the manual.

**Cause.** Headers that were over 50 hours ahead of our clock were refused, so that a forger could not lower the difficulty with late dates.

**Fix.** A light phone bounds the difficulty itself. It takes such headers as long as no target from there on is over a quarter easier. It is blind meanwhile, names its clock, and acts on the blocks.

**Tests.** `TestAVerySlowClockHidesNoClose` was the expected failure. `TestDatesFromTheFutureCannotLowerTheDifficulty` checks the bound.

**Cost.** A forger gains another fifth off the difficulty. One that mines a single block with a late date blinds the phone until the true chain passes it.

## Fixed for nodes with Bitcoin nodes

Such a node follows one server at a time, and set one aside whose chain was from the future. We had kept that, so that one bad fallback could not blind a hub.

It now asks that server for the time (`chain/headers.go`). If the headers are not late by the server's clock, it takes them under the light phone's bound, and is blind meanwhile. A server whose blocks contradict its own clock is still set aside.

**Tests.** `TestAVerySlowClockHidesNoBlock` and `TestAServersClockCannotLowerTheDifficulty`. With the real programs on a signet, a hub that was 30 days behind its server read a force-close and swept its balance.

**Cost.** A server that lies about the time can blind a hub until the true chain passes its own. It needs the most work for that, or a signet's key, with which it could already lead the hub onto a false chain that has present dates.

## No fix is possible for the rest

- **A server whose clock is as slow as ours.** bitcoind and btcd refuse a block that is two hours ahead of them, so the node is never given the block. A server that does give it breaks that rule, and is treated as a forger (`TestOpenBugAVerySlowClockHidesNewBlocks`).
- **A slow clock while the difficulty falls by over a fifth.** The true headers then look exactly like those of a forger that has dated its blocks late to mine them cheaply. Only the time tells them apart.
- **Unspent outputs.** Nothing in a block commits to the set of them. That an old output is unspent can be proved only by reading every block since its own, and a peer can name an output of any age. A node that did that would be a second Bitcoin node.
  That an output is spent has a short proof, but a server need keep no index by which to find it, so an honest one answers just as a liar does (`TestOpenBugAServerIsBelievedThatAnOutputIsSpent`).
- **The mempool and the estimate.** Neither is part of consensus. A server that hides a transaction sends the same bytes as one that it has not reached. An estimate is about blocks that do not exist yet, so a false one looks like the start of a true spike.

Asking more servers changes only who is trusted, and a node may have just one.
