# sounder-4: a full wallet goes on growing until it is detached

**Found by** the model that tested upgrades, as a variant that the fix of [roll-5](roll-5-a-wallet-at-its-quota.md) misses. With a quota of 2 MiB, 385 refused payments or 248 received keysends detached a full wallet.

**Cause.** A refused call still stored its audit record and its key, and keysends were not refused.

**Fix.** While the wallet is full, a payment's or an invoice's new key is refused before it is stored, and such a call's audit record goes to the process's log. A key that it knows is still answered.
A payment that has no stored invoice, which means a keysend or one for an offer, gets a temporary failure, and a Lightning address gives no invoice. An earlier invoice can still be paid.

**Tests.** `phone.TestAFullWalletStoresNothingOfTheCallsThatItRefuses`. The finder's [script](scripts/sounder-4.py) passes after 1,500 refusals. It took the wallet to stay full, which held only because of the bug, so it now fills it again if a pass has made room.

**Cost.** `ListAuditLog` lacks those refusals and repeats. A hub's refund waits until the wallet has room.

**What is left** (`TestOpenBugRowsThatAFullWalletStillTakesDetachIt`). Whatever a full wallet must still do adds rows: withdrawals, closes, and the penalty history of any HTLC above dust that a peer offers, even if it is failed.
`PruneHistory` attaches such a wallet again.

**Named tokens,** mended later. The control group recorded and charged each of their calls before it could be refused. Now a payment's or an invoice's call on a full wallet skips that, and runs in a context in which it can only repeat an earlier one. So it cannot pass its token's limit if the vault gains room meanwhile.
`TestAFullWalletRecordsNoRefusedCallOfANamedToken` shows it.
