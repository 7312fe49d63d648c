# servers-10: a lying server force-closed a channel that was being spliced

Found by the model that tested chain servers.

**How it showed.** The server added a byte to a scriptSig of the true settlement. The phone took the new txid for a splice that its state lacked, and failed the channel.

**Cause.** BIP 143 signs no scriptSig, so the funding's witness was still valid.

**Fix.** A light phone ignores an unmined spend of a funding that has any scriptSig. All inputs of a true one are native segwit.

**Test.** `TestAFundingsSpendWithAScriptSigIsIgnored`.

**A dead candidate** closed the channel in the same way, if a server showed it as unmined after the phone had dropped it. A member now stores the ids of the last 32 that it has dropped, until its next splice locks.
`TestAServerClosesNoChannelByShowingADeadCandidate` fails without that. Those that 0.4.0 dropped are not known.

**A sibling,** from the same model's leads: the spend of a watched output escaped the check of its witness if a draft had put that output into the cache. `TestNamingAnOutputInADraftSparesNoWitnessItsCheck` showed it, and it is fixed.
