# review-1: a restored node takes payments over a close that it had signed

**Found** by the model that reviewed the roots. Both disks were copied, the channel was closed by agreement, and the copies were put back. 400,000 sat stayed `paid`, and never came.
The models that tested apps and the operator's tools then found that the look into the mempool was not waited for (apps-5, ops-6): a slow server let a phone revoke its own published commitment.

**Cause.** `stopIfClosing` stopped only for a commitment, and the channel went on while its question was open.

**Fix** (`channel/force.go`). It stops for any spender of a funding that is not a known candidate, unless the channel is closing anyway. Until the answer, a `commitment_signed` and all that follows
it are dropped, and the channel is then re-established so that the peer repeats them.

**Tests.** `TestAnOldDiskTakesNoPaymentOverItsUnminedCooperativeClose`, `TestARestartedPhoneRevokesNothingBeforeItHasSeenTheMempool`.

**Cost.** A node of one machine that starts without its chain server finishes no payment until the server answers. A peer that signs within the look's round trip costs one reset of the channel, or a reconnection if it has no resets.

**Left.** A close that the peer has signed and holds back is on no disk of ours and in no mempool. Nothing can show it.

**Considered.** Not greeting the peer until the answer is simpler, but a blind phone could then not even send a preimage. Keeping the messages instead of dropping them lets a peer fill our memory.
