# servers-7: deposits vanished once a server refused an address's history

This also ends servers-8. Both were found by the model that tested chain servers.

**How it showed.** The 501st deposit to an address never showed, and the balance was called complete. In servers-8 one transaction of 510 kB, which the server refused, ended every session, so a cheat went unpunished.

**Cause.** A refused history counted only if it was a channel's, and a refused transaction or an overlong history failed the whole pass.

**Fix.** Each is now a gap, and the rest is delivered. A gap in a channel's script makes the phone blind, and one in the wallet's makes the balance `incomplete`, unless another independent server has given it all.
Blindness for both would let a stranger's dust stop a phone for good. A line that is too long to read names no request, so the next session asks for one history at a time to find it.

**Tests.** `TestWhatAServerCannotGiveHidesNoCloseAndIsReported` and `TestASpendThatIsTooLargeToGiveLeavesThePhoneBlind`.

**Later,** the script's unspent outputs stand in for its history, once in each block, so the deposits show (`TestDepositsToABusyAddressAreFound`). They are asked for on a connection of their own, since that list can be too long as well.

A spend that the phone has broadcast is looked for in the history of the first script that it pays, so a withdrawal of all confirms (`TestOurOwnSpendFromABusyAddressIsFound`).

A coin that the unspent outputs lack is looked up by its outpoint, if the server speaks version 1.7 (`TestAnothersSpendFromABusyAddressIsFoundByItsOutpoint`). That is done for up to 100 coins in a block.

**No fix is possible for older servers.** They name a spend only in a history, so one that another node publishes is found only if it pays a watched script. A server that refuses both lists gives the same answers whether the coin is spent or not.
One that lists the unspent outputs gives the same answers for a spent coin as a liar does for an unspent one, so to drop that coin would let a server erase a wallet. Only downloading every transaction could tell, which is what a Bitcoin node does.
The balance stays `incomplete`. `TestOpenBugASpendFromABusyAddressIsNotFound` shows it.
