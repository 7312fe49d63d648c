# review-1: a restored node takes payments over a close that it had signed

**Found** by the model that reviewed the roots. Both disks were copied, the channel was closed by agreement, and the copies were put back. 400,000 sat stayed `paid`, and never came.
The models that tested apps and the operator's tools then found that the look into the mempool was not waited for (apps-5, ops-6): a slow server let a phone revoke its own published commitment.

**Cause.** `stopIfClosing` stopped only for a commitment, and the channel went on while its question was open.

**Fix** (`channel/force.go`). It stops for any spender of a funding that is not a known candidate, unless the channel is closing anyway. Until the answer, a `commitment_signed` and all that follows
it are dropped, and the channel is then re-established so that the peer repeats them.

**Tests.** `TestAnOldDiskTakesNoPaymentOverItsUnminedCooperativeClose`, `TestARestartedPhoneRevokesNothingBeforeItHasSeenTheMempool`.

**Cost.** A node of one machine that starts without its chain server finishes no payment until the server answers. A peer that signs within the look's round trip costs one reset of the channel, or a reconnection if it has no resets.

**Considered.** Not greeting the peer until the answer is simpler, but a blind phone could then not even send a preimage. Keeping the messages instead of dropping them lets a peer fill our memory.

## Given up

A close that the peer has signed and holds back is on no disk of ours and in no mempool: `TestOpenBugAnOldDiskIsPaidOverACloseThatItsPeerHoldsBack`. A second reading found no way round.
A signature cannot expire, and the one witness is the cheat. Signing last, and so publishing at once, is open only to the end that did not open the channel. Closing every channel at a sign of a restore would close those of
every phone that is moved or upgraded. The invoices could be reversed afterwards, which brings no money back, but each would have to name its channel, and nothing says which came after the restore.

A splice would void the close, but costs a fee at every move and upgrade, needs the cheat's signature, and is not prompted by a snapshot. Once the close is mined it [proves the disk old](operator-4-restored-payer-says-failed.md),
and the export's `close` row has what it lacks.
