# Invoices that outlive a change of fees

**The problem.** A hub restarted with 101 ppm for 100 refused every open invoice with a final `no_route`. A larger delta also voided channels that it had sold. lnd could not read
the failure, which had no `channel_update`, and avoided the whole hub for about half an hour.

| Option | Verdict |
| --- | --- |
| Accept the former policy for 10 minutes, as BOLT 7 asks | That is for gossip. A hint is never updated, and an order lasts 70 minutes |
| Accept it for as long as any invoice can last | That is a year. An operator raises the delta for safety, and a thief would choose the old one all that time |
| Only send a `channel_update` | Payers of 3576d47a do not act on it, and an order would not be kept on the terms of its sale |
| Both: 7 days, and then an update | Chosen. Seven days is Core Lightning's default expiry, the longest of the common ones |

**A former delta has a floor** of half the present one (unlisted-35). Without it, a hub that went from 34 blocks to 144 for safety stayed at 34 for a week. Half lets the usual change, from 80 to 144, void nothing.
An operator who wants no grace at all sets `forwarding.strict_expiry_delta`. A payer that is refused gets the update, as after the 7 days.

Each shard stores the policies that its leaders have run with, in one row. A forward pays nothing for that while there is no former one.

**The update is signed where the HTLC came in,** since only the onion says which id the payer used. The outgoing shard checks the fee, and sends along the terms of a channel that
has [a policy of its own](public-channels.md). For any other channel the update states the node's policy with the claim window, which is enough for all of them.
`temporary_channel_failure` gets no update: an overloaded hub would sign one for each payment that it sheds.

**The payer** inserts a corrected copy of the hint after the one that failed. Trying the same route again would have given two HTLCs one attempt id.

**Tests.** `TestAFormerPolicyIsHonouredAndThenCorrected`, `TestAFormerDeltaNeverWaivesTheClaimWindow`, `TestASoldChannelOutlivesALargerDelta`, `TestARefusalStatesOurSignedTerms`, `TestAHopCanCorrectItsTermsOnlyTwice`.
