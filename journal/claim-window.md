# The claim window

## The problem

Fourteen open bugs had one cause: a payee had to get a close mined before a fixed block. A pin, hundreds of outputs, a cheap splice and a jump in fees
were each a way to steal, and each had its own guard with its own gap. Their expected-failure tests all showed the loss.

## Options

| Option | Result |
| --- | --- |
| More guards | Each of the last round's guards left a narrower form of its bug |
| A final expiry of 288, with the close 162 blocks before it | Standard, and outlasts a spike of a day. It fails against a peer that pins or parks for longer. Only reasoned |
| `zero_fee_commitments` | Such a commitment cannot be relayed while its splice is unconfirmed, and a phone with no coin could not close. Only reasoned |
| A relative timelock on timeouts, with payees that never close | Prototyped. It ended the thefts, and opened the new losses in the first five rows below |
| **The same timelock, with payees that close as before** | Built |

BOLT 3 has two stages precisely to keep relative delays out of the expiry delta, and we now pay that price: a forward to a phone asks for 288 blocks where it asked for 80.
For the hub as a payer the window gains nothing, so its own margin went from 80 blocks to 144.

The flag is on the HTLC and not on the funding, so open channels need no splice. It costs 4 bytes in `update_add_htlc`, a spare bit of the HTLC's record, and no signature.
The penalty history does not store it: the search tries both scripts for each HTLC that we offered.

## Each rule, and what fails without it

Each rule was removed in turn from the finished code.

| Without | What happens | Test that fails |
| --- | --- | --- |
| Closing in time, though there is a window | The payer waits until the phone is off for a day, or for a day of high fees | `TestAPhoneClosesInTimeThoughItsPaymentHasAWindow` |
| A second fixed height for a forward's commitment | A hub that doubts its disk spends the window on waiting | `TestAHubThatDoubtsItsDiskLeavesTimeForTheWindow` |
| Refunding only once the timeout is valid | A spike of two blocks refunds a forward that its payee then claims | `TestAShortSpikeRefundsNoSmallForwardThatItsPayeeCanStillClaim` |
| Keeping an undecided incoming HTLC that has a window | The hub refunds what it could still have collected | `TestAHubUsesTheIncomingWindowWhenTheOutgoingCloseIsLate` |
| Aiming a claim at 18 blocks after its commitment | It gets no reserved coin for 108 blocks | `TestAClaimGetsAReservedCoinAsSoonAsItsCommitmentIsMined` |
| Putting off a close that cannot be paid for | The payer can have the phone's commitment mined while its prepaid claim cannot be | `TestAPayerGainsNothingByClosingInASpikeThatOutlastsTheWindow` |
| Failing plain HTLCs once the window is agreed | A thief leaves the flag out | `TestAPayerCannotGoBackToPlainHTLCs` |
| The outgoing channel's check of the delta | The incoming HTLC expires inside the payee's window | `TestTheHubAsksForTheWindowOnlyWhereTheOutgoingHTLCHasOne` |
| Ordering look-alike outputs by their sequence | A payer adds a plain twin of a windowed HTLC. The payee watches the twin's output, which times out at once | `TestAPlainTwinOfAWindowedHTLCIsNotMistakenForIt` |

## Wrong guesses

- **Failing every plain HTLC from the first connection with the bit.** The pinned directories of all three formats hold an HTLC that was signed and never delivered, and it failed.
  The peer's first signature after the upgrade may now bring plain ones. That gives a thief nothing, since it could have put off its upgrade.
- **Dropping all haste from a close that only windowed payments wait for.** Early closes then lost their reserved coins and their lead over a rising market, and two tests failed.
  Such a close keeps both, and only its limit falls, from all of the payment to half.
- **Leaving its bids to double toward that half.** The simulator held a close out of blocks in a flat market, and the phone paid 58,536 sat where the market asked for 3,949.
  The bid now stops at four times the market.
- **That running once in the window is enough.** The simulator's phones have their own estimates. One that was 10% low made its only bid, slept, and lost the payment. A phone now starts at twice its estimate,
  and any node raises a bid with a deadline by a quarter once two blocks have passed it over.
- **Never giving up on a small HTLC while its commitment is unmined.** That is right for a forward, where giving up is a refund. A payment of our own would have stayed
  `pending` for as long as a spike lasted, so it still becomes `unknown`.
- **That a phone with no coin only had to refrain from closing.** A model that tested the real programs got its commitment out all the same, with one `error` message, and took 400,000 sat.
  It also had a held payment settled in a spike, on a commitment of the phone's that had been mined long before. The phone now withholds its commitment whatever has failed the channel, and refuses that settlement.
- **A safety margin before a phone closes on its prepaid claim.** This was rejected on paper. The payer sets that fee, and could set it just under the margin, so that the phone would never close.

## What is left

- A payee that keeps the hub's close out of blocks for the whole delta still takes a forward.
- A payer that pins a coinless phone's published commitment chooses when its window starts (window-3). [The trials below](#trials-of-cures-for-window-3) found no cure.
- Fees that stay high for a whole window make small payments not worth claiming.
- A phone that sleeps through a claim's last 18 blocks does not close until it hears from its peer, since a stale snapshot looks the same. It must then run every day. It used to lose that payment outright.
- Pins and replacement cycling were run only on our own model of the mempool. The scripts and sequences were run on btcd.

## Trials of cures for window-3

On its own commitment, a phone needs the payer's signature to claim, since that is what keeps the claim open to a penalty. With no coin, the fee is then either fixed when the payer signs,
or left to the phone, which can also keep it for itself. We tried one cure of each kind. Neither adds a signature, and neither was kept.

**The payee claims alone after 126 blocks.** We replaced the two-of-two in the success branch of a received HTLC by
`OP_DEPTH 2 OP_EQUAL OP_IF 126 OP_CSV OP_2DROP <owner> OP_CHECKSIG OP_ELSE <two-of-two> OP_ENDIF`. A cheat then published a revoked commitment with an HTLC of 900,000 sat, pinned
that with its own claim as in `TestAPenaltyWaitsOutAClaimThatIsDearToReplace`, and replaced the pin by the new path. Its victim, which was online, lost 903,900 sat. With today's script
it pays 3,900 in fees. So this cure would let any stranger rob the hub, with no spike at all. A delay of 720 blocks would be safe, but every forward to a phone would need that much more CLTV delta.

**A dearer prepaid claim.** A phone was paid 800,000 sat at 30 sat/vB, and its commitment was mined when the market had gone to 150 for the whole window. The table shows what it could not claim.

| Prepaid fee | Its cost on one part | In 1 part | In 10 parts | In parts of 25,000 sat, of which 26 are admitted |
| --- | --- | --- | --- | --- |
| Three times the market, as now | 15,885 | 800,000 | 800,000 | 650,000 |
| A tenth of the HTLC | 80,000 | 0 | 800,000 | 650,000 |
| A quarter | 200,000 | 0 | 800,000 | 650,000 |
| As now, and the phone gets a coin | | 0 | 0 | 650,000 |

The dearer fee would be paid in every coinless claim, also in a calm market. A second prepaid claim avoids that for one more signature, but can save no more than these rows.
It would help against a hub that steals a large forward, which it cannot split. A payer that chooses its own parts defeats it, and with small enough parts defeats a coin too.
That is the limit which every Lightning node has: a claim can cost more than it brings. `TestWhatAPayerCanTakeByChoosingWhenAPhonesCommitmentIsMined` pins the bound that the manual states.

**A fee output that the phone can spend at once.** A third cure would move part of the phone's balance into an undelayed output of its own commitment. No penalty reaches that output, so it can safely hold only the
channel's reserve, which is 20,000 sat of 2,000,000. We stood in a wallet coin for it, in the scene of the table, once [short coins](scarce-coins.md) could pay for part of a batch. Coins of 10,000 and 20,000 sat claimed nothing.
One of 50,000 claimed the payment in 1 part, and 1 of 10 parts; 100,000 claimed 3 of 10. So a safe output is too small to help, and it was not built.

**A cap on what a phone with no coin settles.** We had it admit 100,000 sat at a time unless it held a coin. That bounds window-3, and refused an honest payment of 150,000 sat at every try, as it would a first payment. It was not kept.
