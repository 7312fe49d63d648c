# edges-8: lnd's close to a P2SH address stops the channel

**Found by** the model that tested the edges, with `closechannel --delivery_addr`.

**Cause.** BOLT 2 now allows only segwit in `shutdown`, and we refused the rest. lnd has stored the address by then, and repeats it on every connection.

**Fix.** P2SH and P2PKH are taken too. A balance that is dust for its kind is seams-2.

**Test.** `TestLNDMayCloseToAnOlderKindOfAddress`. **Cost.** None.
