# disks-1, 3, 4, 5: the halt on a proof came when it should not, and failed to when it should

Found by the model that attacked the fix of manual-1.

| Bug | How it showed, and why | Fix | Test |
| --- | --- | --- | --- |
| disks-1 | A peer halted a sound lone hub. It returned the note of a channel that was never funded, and paid the hub in the shape of its close | A younger channel halts only if its close spends a funding that we made. Any other has the statuses reviewed, as in 0.4.0 | `TestOnlyAYoungerChannelOfOurOwnFundingHalts` |
| disks-3 | A late phone halted a hub from the seed, once `restore_height` was 0 again | The search stores that it began from the seed | `TestALateCloseHaltsNoNodeFromTheSeed` |
| disks-4 | A second restore of a host halted nothing, since its proof passed for a late one of the first | A channel stores that its peer agreed after the first | `TestAProofAgainstAStateThatWasAgreedSinceHaltsAgain` |
| disks-5 | A proof from before `cluster finalize`, or under 0.4.0, was dropped | Each shard looks for such channels once it runs on format 8 | `TestAProofThatAnEarlierReleaseStoredHaltsAtTheStart` |

**The rest of disks-1.** That peer could still make a lone node's older open invoices unknown, as in 0.4.0. We had held that the node has the same records after a real restore. It had, only because it kept no trace of a channel that it forgot.
It now lists those whose backup a peer may hold (`shard/forgotten.go`), and the close of one of them shows nothing. A stranger's unfunded channel gets no backup, and so costs no row. The list is one row of format 8 for each such peer, with 64 channels at most.
A peer that fills it is no longer a witness of a younger channel. `TestTheCloseOfAChannelThatWasForgottenUnfundedChangesNoInvoice` failed before. The former expected failure played a real restore,
and is now `TestTheCloseOfAYoungerChannelMakesOpenInvoicesUnknown`. A channel that 0.4.0 has forgotten is on no list.

**The rest of disks-5.** A proof was still dropped if its channel was archived before `cluster finalize`, since only the channel has it. Such a channel now stays until then, which needs no new field.
No fix is possible for one that 0.4.0 itself has archived (`TestOpenBugAProofWhoseChannelWasArchivedHaltsNothing`). All that it leaves is the row of a review, which the forged evidence of disks-1 and the false proof of shards-1 leave too.
The first node must halt, and the other two are sound and must not.
