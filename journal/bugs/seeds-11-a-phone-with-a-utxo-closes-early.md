# seeds-11: a phone that has a UTXO closes early, as if it had none

**The node is right, and the simulator's check was wrong.** Seed 11 of the corner `arrivals` failed on 2fd78fcd with the next five commits of 1a38bf1f on top. Other changes gave the seed another course, so it passes on 1a38bf1f, which proves nothing.

The hub was down, and had not signed for a settled payment of 153,868 sat for 6 blocks. The phone's estimate rose to 3,300 sat/kw, against its commitment's 3,750, and it force-closed. Nothing was lost but the channel and its fees.

**Cause, from the trace and the code.** Only `nearlyOutrun` fits those numbers. It applies to any phone that keeps no reserve and whose channel holds no UTXO lease. The manual and the simulator's `rise` allow that ground only to a node with no UTXO, and this phone had made a change output of 5,999,236 sat.

**A fix that lost money (tfix-1).** We had the channel lease a UTXO once the payer had had 3 of its 6 blocks, since a channel with a lease is spared this ground. Our test kept one payment of 800,000 sat through a spike, and passed.
A tester then settled ten of 15,000 sat, and let fees climb from 5 to 100 sat/vB. 0.5.0 closed at 8 sat/vB on its prepaid fees, and claimed all ten. Ours waited, and lost all ten, with a UTXO of 15,000 sat and with one of 500,000.
A UTXO can pay for the commitment at any feerate, but it cannot make a small claim worth its fee. We had traded a needless close for a loss, and reverted that. `TestAPhoneWithAUTXOStillClosesBeforeARisePricesItsSmallPaymentsOut` fails with that change.

The manual now says what the node does. After the revert, seed 5 of `towers` failed in the same way, so the check now allows that ground to a phone with no reserve, where it asked for an empty wallet. Its limits on the amount, the wait and the feerates are unchanged.

A second reader, a model, agreed that the old check was wrong, and found the first new one too loose in two ways. It excused channels that prepay nothing, which is mended. It also excuses a phone whose channel holds a sufficient lease, which the node spares this ground. The simulator does not follow leases, so that remains.
