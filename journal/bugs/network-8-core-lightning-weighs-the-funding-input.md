# network-8: Core Lightning 26.12 refuses our splice-outs

**Found by** the model that tested against other programs.

**Cause.** It counts the shared input as 387 weight units, where BOLT 3 has 386, and aborts if the fee is 1 sat short of that.

**Fix.** With another implementation, the initiator pays for four more units (`Splicer.initiatorWeight`). That is 1 sat for each sat/vB.
The constant itself was left alone: settlements use it too, and a peer of 0.5.0 goes by it to recognise a replacement that only pays its own fee.

**Tests.** `TestOurSpliceWithCoreLightningPaysForItsWeightOfTheSharedInput`, and `TestCLNSplices` with that release.
