# wallet-16: `NewAddress` repeats, `withdraw all` keeps no reserve, and two delays of first payments

**Found** by the model that tested the wallet. 100 calls gave 20 addresses. A hub with one deposit swept all of it. A held first payment made the next fail after 90 s. A phone that was suspended as its channel was proposed got no wake for 30 s.

**Cause.** Addresses stayed within the gap of 20 that other wallets search, by going round. A sweep never cut the reserve. An order waited for another's HTLC with no limit. Nothing roused a peer while its channel was being opened.

**Fix.** A hub gives out 10,000 addresses past the last one paid, and other nodes 1,000, and then refuses. A restored node looks 10,000 ahead, and any node that has run before looks
its whole gap ahead, since its disk may be old. A sweep cuts what the reserve lacks. An order waits 5 s for another's HTLC, and then gets its own channel. The peer is roused during the opening too.

**Cost.** The first block after a start or a failover derives the gap's addresses. Another wallet needs a larger gap limit to restore the seed. A phone may pay for a second channel while its first payment is held.

**Tests.** `TestNoAddressIsGivenTwice`, `TestWithdrawEverythingCutsTheReserve`, `TestAHeldFirstPaymentDoesNotBlockTheNext`, `TestAPhoneThatIsSuspendedDuringItsOpeningIsWoken`.
