# wrench-4: a running wallet of 0.6.0 says `guarded` after its tower is restored

**Open, in wallets of 0.6.0 only.** Found by the model that tested the operator's tools. It is the rest of [warder-1](warder-1-a-restored-tower-goes-unnoticed.md), and `TestOpenBugScripts/wrench-4` plays it.

**Why no new tower can mend it.** That release's client ignores notices and the end of an idle connection, and asks nothing at the end of a run if the tower has acknowledged everything. So nothing that a tower does reaches it before its next update, which is due within 10 minutes.

**What changed.** The manual promised otherwise, and now states the exception and the remedy. A restore of the whole directory logged nothing, since the receipts go back with the store. The tower now warns whenever its files are a copy (`TestATowerStartsOnARestoredStoreAndSaysSo`).

The same tester found that a damaged `CHECKS` stopped a vault with no path and no remedy. The error now has both (`TestADamagedWitnessIsNamedWithItsRemedy`).
