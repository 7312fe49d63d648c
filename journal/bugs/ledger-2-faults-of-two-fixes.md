# ledger-1 to ledger-4: faults in the fixes of claims-2 and suspects-2

**Found by** the model that attacked those fixes.

| Bug | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| ledger-2 | The hub dropped an honest payee's preimage while it could still collect, and lost the forward | [The fix of claims-2](claims-2-a-refunded-forward-was-repaid.md) took every expired incoming HTLC for refunded, and one with a claim window is not | The outgoing channel asks the incoming one at each block, and concedes if that can still claim | `TestAPayeesWordCountsWhileThePayersClaimWindowLasts` |
| ledger-3, ledger-4 | After one crash, or by a race with the block, a stranger could still make a sound hub take a channel for stale | An HTLC that was added after our closing signature was doubted, or not yet refused, so it looked like one from before a lost close | A close that pays our present balance is no sign of a lost state, and such an HTLC is refused | `TestAForwardAfterASignedCloseDoesNotMakeACrashedHubStale` |
| ledger-1 | A merchant that settled 450 payments on a closing channel stopped its other channels for 46 s | It sends its whole list for each, and [was charged](suspects-2-invented-preimages.md) for every entry | Three lists for each HTLC of the channel are free | `TestAPeerPaysNothingForTheListsOfThePaymentsThatItSettles` |

**Not taken.** A flag in the origin could say that the incoming HTLC has a window. But a payer can close early, so that its window is over, and claims-2 would then be back.

**Cost.** The question of ledger-2 is a new letter, so between two shards it needs format 8.
