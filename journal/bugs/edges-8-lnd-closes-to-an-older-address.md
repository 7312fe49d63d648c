# edges-8: lnd's close to a P2SH address stops the channel

**Found by** the model that tested the edges, with `closechannel --delivery_addr`.

**Cause.** BOLT 2 now allows only segwit in `shutdown`, and we refused the rest. lnd has stored the address by then, and repeats it on every connection.

**Fix.** P2SH and P2PKH are taken too. The peer's output is left out if it is dust for its kind.

**Test.** `TestLNDMayCloseToAnOlderKindOfAddress`. **Cost.** None.
