# checks-3, checks-4 and checks-7: checks that had been loosened or deleted

**Found by** the model that listed what was known to be wrong with 0.4.0.

## checks-3: a restarted phone published ahead of a rise

**Cause.** The test of whether claims are large enough to risk an unconfirmed commitment did not ask why the close was due. The simulator found such a close from a snapshot, and its rule and the manual were changed to allow it.

**Fix** (`deadlines/urgency.go`). Until its last 21 blocks, a windowed claim is no reason for a phone to take that risk. The simulator again forbids it, and now also checks the wait of 2 blocks.
`TestARestartedPhoneRisksAnEarlyCloseOnlyForLargePlainClaims` fails without the fix.

**Not restored for plain HTLCs.** That test's other half shows why: a rise then prices out the close of a phone that waits, and the payer takes the payment back. A snapshot and a restart hold the same bytes, so no rule is right for both.

**Cost.** Such a phone relies on its window more often, and must then run every day.

## checks-4: expected failures were deleted while their bugs remained

The claim window ended nine thefts, and their tests were moved to windowed HTLCs. They are back for plain ones, and each still shows its bug: money-4, core-4, guile-7, ploys-3, ruses-4, spike-2, spike-6, exposure-2 and review-2.
So does that of heirs-2, on hosts with no freshness mark. Five more names in the journal were of tests that had been renamed.

## checks-7: the simulator's excuses

A hub that had missed any 18 blocks was excused any forward. It no longer is if it ran for the incoming HTLC's last 18, and had an unhindered stretch before them in which to decide the outgoing one.

A payee was excused any HTLC of up to 3,000 sat. That must now also have been dust, or too small to claim in some block of its life (`wasSmall`).
A spike used to lift the limit of 100,000 sat a channel. It now holds for the forwards that were small when the hub took them, as the manual says. These two rules were tried on only about 200 seeds, and no removed fix has been seen to break them.

The excuses for absence, censorship, fees and low estimates stay, since they are the limits of [the promise itself](../../docs/exposure.md), and each is worked out from the chain for one HTLC.
Two sums are still fixed where they should follow the market: 12,000 sat for a forward that was claimed late, and 3,000 sat for a stale hub's. They were not reached.
