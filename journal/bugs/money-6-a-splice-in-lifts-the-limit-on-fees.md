# money-6: a splice-in lifts the limit on what a customer can burn

**Found** by the model that tried to break the fixes of what a peer can cost. In a market of 2 sat/vB an unchanged phone set its estimate to 100, spliced in 6,000,000 sat, had 131 small payments held and force-closed.
Its own money came back, and 887,106 of the hub's 900,000 sat went to the fee. 5e3de31 has it too.

**Cause.** The limit of [payments-3](payments-3-a-peer-burns-our-balance-as-fees.md) is a share of the capacity, which the peer can raise, and the fee comes from the opener's balance alone.

**Fix.** An opener's limit goes by the capacity that it has funded itself: that of the opening, and what it has spliced in since.

**Test.** `TestASpliceInDoesNotRaiseWhatAPeerCanBurn`.

**Cost.** A small channel that a customer has enlarged holds no more payments in flight than before.
