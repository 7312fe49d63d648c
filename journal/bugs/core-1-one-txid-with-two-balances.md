# core-1: a peer takes a whole standard splice-in

**Found by** the model that tested the core with a dishonest peer.

**How it showed.** The peer had us sign a replacement in which it named our coin as its own, aborted it, and then let us add that coin to the same
txid. The first commitment gave it 5,000,000 sat.

**Cause.** An abort made us forget a commitment that the peer keeps, and replacements share their funding keys.

**Fix.** A standard splice stores each txid that we have signed a commitment on, with our share of it, and never signs one with another. Other splices
and each roll call have a fresh key of ours, so their txids cannot repeat. A splice that was open at the upgrade has no list, so no new request of
ours joins it.

**Tests.** `TestNoTransactionIsSignedForWithTwoBalances`, with a peer that is played by hand and a crash between the tries.

**Wrong guess.** That it was stored. The field was unexported, so the digest that decides on a write missed it when one Step both signed and aborted.
The model that mended splices saw that in the simulator.

**Not chosen.** Refusing our own coins as the peer's inputs, or a random sequence in ours. A splice-out has no input.

**Cost.** At most 64 entries while a splice is open.
