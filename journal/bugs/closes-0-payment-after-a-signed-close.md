# closes-0: a peer spends its balance after we have signed a cooperative close, and then publishes the close

**Found by** the models that tested closes and a dishonest peer, each by itself.

**How it showed.** A peer kept our `closing_signed`, reconnected, and had an HTLC become irrevocable before our `shutdown` was repeated: in the
same write as `channel_reestablish`, or behind an `stfu`. The hub forwarded 900,000 sat, and the old close then paid the peer the same money.

**Cause.** The refusal went by whether `shutdown` had been sent *on this connection*. The signature that it guards is good for ever.

**Fix.** An incoming HTLC is failed, after its commit, once `Closing.LocalScript` is stored (`closing.sealed`). That is stored before the first
`shutdown`, and never cleared, by both earlier releases too. So it also covers a close that was signed before the upgrade, which a new flag would miss.

`Closing.Wanted` was the suggested test. It is set earlier, while a close waits for a splice to lock, and would have stopped such a channel
receiving for nothing (`TestThePeerKeepsPayingUntilItHearsOfTheClose`). The message itself is not refused: a signed update is repeated for ever.

The other ways to move a balance already went by stored state: our own offers, splices, settlements and sales all stop at `Closing.Wanted`.

**Tests.** `TestNoPaymentIsTakenOverASignedClose`, for an opener's unanswered offer and for an agreed close, with and without a restart. All four
cases fail without the fix. Every test on the rig checks the rule too (`checkSealed`). It is there and not in the simulator, whose liars only bend
what an honest node sends, and so never get this far.

`forward_after_signed_close.py` has our own program play the cheat, from an old disk. Since review-1 that program finds the close in the mempool and stays offline, so three of the script's four
forms can no longer set their scene. With 5e3de31 as the payer all three do, and hold.

**Cost.** None found.

**A payment that an earlier release has already taken** (`channel/staleclose.go`). That release stored neither its offers nor the balances that they paid, so the disk cannot say whether a closing channel is harmed. The transaction can.
A channel that such a release sealed looks into the mempool every 15 s. If a close there pays less than its balance, or lacks an HTLC that it has taken, it publishes its commitment at once, and its wallet stops repeating that close.
It does not wait for the peer to confirm its disk, since a sealed channel's balance cannot have fallen in a lost state.

`TestACloseThatLacksAPaymentOfAnEarlierReleaseIsOutbid` fails in all seven cases without that, and `TestASoundCloseOfAnEarlierReleaseIsLeftAlone` is its control. The script's scene was also played on 5e3de31 up to the theft, and the hub then
upgraded, as one machine and as three. Both times the commitment replaced the close, and the 400,000 sat were kept.

**Rejected.** Force-closing every channel that is closing at the upgrade. It would put an honest close, and the HTLCs that it waits for, on chain, and a cheat would still have its turn first.

## Given up

A close that is mined before the upgraded node sees it, or that pays more than the commitment. The signature is good for ever, and the commitment's fee is fixed.
`TestOpenBugACloseThatLacksAPaymentOfAnEarlierReleaseIsMinedUnseen`.
