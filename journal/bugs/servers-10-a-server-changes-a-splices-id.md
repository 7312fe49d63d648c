# servers-10: a lying server force-closed a channel that was being spliced

Found by the model that tested chain servers.

**How it showed.** The server added a byte to a scriptSig of the true settlement. The phone took the new txid for a splice that its state lacked, and failed the channel.

**Cause.** BIP 143 signs no scriptSig, so the funding's witness was still valid.

**Fix.** A light phone ignores an unmined spend of a funding that has any scriptSig. All inputs of a true one are native segwit.

**Test.** `TestAFundingsSpendWithAScriptSigIsIgnored`.

**Left.** A server can still show a signed candidate that the phone has dropped as dead. That was not tried.

**A sibling,** from the same model's leads: the spend of a watched output escaped the check of its witness if a draft had put that output into the cache. `TestNamingAnOutputInADraftSparesNoWitnessItsCheck` showed it, and it is fixed.
