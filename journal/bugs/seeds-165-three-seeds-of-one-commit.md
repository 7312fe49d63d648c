# seeds-165: three seeds that failed on one commit

The simulator's own tests failed three seeds at 01c37167. A later change gave each seed another course, so they pass now, which proves nothing. Replay them on that commit.

**Seed 165 is fixed.** A `BumpSplice` was never answered. It came while the peer's splice was stored only as a provisional candidate, which `Bump` took for an open splice. The peer then aborted, and the order was dropped with the empty splice.
It now ends as `conflict`, and the seed passes on that commit with the fix. `TestABumpIsAnsweredWhenThePeerGivesUpItsSplice`.

**Seed 3 of the corner `treasury` was the check's mistake.** The hub topped up 1,424,852 sat on a stored balance of 81,283, against a target of 1,500,000. The merchant had fulfilled an HTLC of 6,646 sat and had not yet signed that.
The treasurer rightly counted the money as gone, while the stored commitment still had it in flight. The check now subtracts just those HTLCs whose `update_fulfill_htlc` has reached the hub. The seed passes on that commit with this change alone.

**Seed 209 was the check's mistake too.** A lying hub corrupts `next_per_commitment_point`, so the channel is stuck until an HTLC expires at height 471. The hub's commitment is mined at 474, and its claim window forbids the timeout until 618.
The check's five minutes ended at 569. A payment from such a channel now gets the window's 144 blocks more, and every other request keeps the five minutes. With that change the phone takes the payment back at 522 s, just after the window, and the seed passes on that commit.

**A bump could also wait for good after our own `tx_abort`,** since the peer's echo has no timer. One that a caller has ordered now ends as `busy`, whether it came before or after the abort. `TestABumpIsRefusedWhileAnAbortHasNoEcho`.
