# sentry-5: a phone that has coins draws on its sponsor

Found by the model that tested the tower, on the real programs. 14 of 16 phones with a coin asked for 55,020 sat, and 8 of 8 asked again after a gift had confirmed while they were off.

**Cause.** The shortfall went by the coins that the channel had leased, and was sent before the wallet had answered or read the missed blocks.

**Fix.** A channel reports a shortfall only after the wallet has refused it at the tip, in this block, with no gift confirming. A wallet that is behind says so in its refusal, and is asked again (`channel/towersponsor.go`).

**Tests.** `TestAPhoneThatHasACoinAsksItsSponsorForNone`, `TestAPhoneThatWakesLongAfterItsGiftAsksForNoOther` and `TestAPhoneThatRestartsInTheSameBlockStillAsksItsSponsor`.

**Cost.** One letter to the wallet at a start.
