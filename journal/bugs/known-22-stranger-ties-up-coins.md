# known-22: a stranger ties up the coins of a hub that sells channels, for free

**Found** by the authors, and shown by the model that tested the wallet, which also found that overpaying bought twice the channel.

**Cause.** The hub publishes a funding before the payee has claimed anything, and node keys and refused payments are free. The channel was sized by what was paid, and the fee by what was ordered.

**Fix.** Only in part. The channel is sized by the order, so the worst case is halved. `max_unpaid` and `token` still bound the rest.

**Left, and why.** Three designs were weighed, and none was built. Asking the payee first stops only an honest program. A quota for each payer's channel is passed with two channels, and
starves the users behind one large peer. Holding the funding back until the preimage comes would work, but such a transaction can share nothing and have no child. Each waiting user would then hold a whole coin, so 16 held
payments would stop all sales, which is cheaper than today's attack.

**Cost.** A first payment that is overpaid by more than the spare room is refused.

**Tests.** `TestOverpayingBuysNoLargerChannel`. What is left is `TestOpenBugAStrangerHasChannelsOpenedAndKeepsNewUsersOut`.
