# reload-1: after a reload, a connected phone quoted the old trampoline price

**Found by** a test of real programs. A phone that stayed connected was quoted 102 sat and charged 202, each time, and could not pay its whole balance.

**Cause.** The price was only in `init`. A restart reconnects everybody, and a reload nobody.

**Fix.** A shard sends `trampoline_price` to its connected wallets when the price changes. After a reload it sends one on each new connection too, since that `init` may come from a machine that has yet to reload.

Charging each connection the price of its `init` would let a wallet dodge a rise for months, and deny it a cut. Hanging up would reach 0.5.0's wallets too, at the cost of a storm of reconnections, which a reload exists to avoid.
