# Fewer HTLC signatures

## The problem

With [fixed keys](fixed-keys.md), HTLC signatures are two thirds of the signatures that a hub makes and checks. Each is repeated for every commitment that holds its HTLC,
on every candidate, and once more for a prepaid claim.

## The options

[The trial](htlc-signatures.patch) applies to 2d394bc0. It leaves the signatures out, and has none of the on-chain half.

| Name | What goes |
| --- | --- |
| `bonded` | Both second stages, for HTLCs within a quarter of the smaller reserve in each direction |
| `claims` | Only the payee's second stage and its prepaid form, within the same limit |
| `near` | `claims`, and the timeout's second stage on the last hop, where the claim window outlasts the expiry |
| `settled` | The offerer pays an HTLC into the payee's commitment as soon as it has the preimage, so a settled HTLC is never signed again |

All ran side by side on a quiet host of 32 cores with AVX2, with two cores for each hub, six times. Each cell has the hub's HTLC signatures made / checked for one payment over the whole run,
and its CPU against fixed keys alone: the median and the range. Every audit was exact.

| | The rush | `saturate.toml` | Three candidates |
| --- | --- | --- | --- |
| Fixed keys alone | 7.4 / 3.9 | 2.0 / 1.6 | 6.9 / 5.6 |
| `bonded` | 3.2 / 1.7; 0.95 (0.93 to 1.01) | 0.2 / 0.1; 0.81 (0.76 to 0.85) | 0.6 / 0.5; 0.88 (0.85 to 0.89) |
| `claims` | 4.3 / 2.5; 0.96 (0.94 to 0.98) | 1.2 / 0.4; 0.89 (0.79 to 0.93) | 4.0 / 1.3; 0.93 (0.90 to 0.95) |
| `near` | 4.3 / 1.7; 0.95 (0.93 to 0.96) | 1.2 / 0.1; 0.85 (0.83 to 0.90) | 4.0 / 0.5; 0.91 (0.89 to 0.94) |
| `settled` | 6.6 / 3.4; 0.98 (0.92 to 0.99) | 2.0 / 1.6; 1.00 (0.93 to 1.06) | 6.9 / 5.5; 0.99 (0.97 to 1.01) |

**The last column was the wrong measure.** Those hubs kept their cores 90% busy, and a hub with time to spare signs more often: `claims` made 2.9 commitments for a payment where the others made 2.4.
On full channels a saving shows as capacity or latency, and only partly as CPU at equal load.

## What was built

We built `claims`. Our bar was 15% of the hub's CPU in the rush or with three candidates. No option comes near that in the rush.

With three candidates near the hub's capacity, the finished code clears it. It ran beside itself with bonded HTLCs turned off, six times on the same kind of host, with three cores for each hub.
HTLC signatures made / checked fell from 6.9 / 5.6 to 3.8 / 1.0, and every audit was exact. These are medians.

| Payments a second | Hub CPU for each, us | Ratio, with its range | p99, ms |
| --- | --- | --- | --- |
| 5,750 | 432 to 354 | 0.82 (0.80 to 0.84) | 1,019 to 836 |
| 7,250 | 373 to 308 | 0.82 (0.81 to 0.87) | 1,647 to 928 |

`bonded` gains more, but it puts the expiry into the offerer's script. A restored hub finds a payer's HTLC from its preimage alone, and would have to try about 2,000 expiries for each lost forward on each close.
The penalty history would grow too, and the receiver would have to enforce a limit on which both ends must agree. With `claims`, every timeout is as before, and only the offerer has anything to check.

Only one direction of a revoked commitment can now be taken, so that direction gets the whole allowance: half of the payee's reserve.

| Rule | Without it |
| --- | --- |
| The limit of half a reserve | 5 of 12 seeds of the simulator fail |
| Counting every bonded HTLC that is still listed | 2 of 8 in `small-claims`, and `TestHTLCsAreBondedUpToHalfOfThePayeesReserve` |
| The payee must have its reserve | 7 of 16 in `openings`, and `TestNoHTLCIsBondedTowardAPeerUnderItsReserve` |
| Storing the flag | 4 of 12 |
| No splice lowers a reserve | `TestAPeerThatPosesAsAnotherImplementationGetsNoLowerReserve`. No simulated peer poses so |
| The searches try the third script | `TestACheatThatWinsEveryBondedHTLCStillLosesMore`. None of 40 seeds failed |
| A direct claim can be the commitment owner's | `TestARestoredHubCollectsAYoungerForwardThatItsPayeeClaimsAsBonded` |
| A stale payee needs the terms, but no signature | `TestARestoredNodeSpendsABondedHTLCThatItsDiskLacks` |
| Bonded HTLCs count toward the bond | `TestBondedHTLCsCountTowardTheirPayeesBondUpToHalfItsReserve` |
| Their penalty has a deadline | `TestThePenaltyOnABondedHTLCOutbidsALowEstimate` |

A penalty can now be half a reserve smaller. The limits that count on a cheat's balance allow for that, so a channel that has had a bloated commitment takes up to 50,000 sat less at once in a fee spike.

## Are prepaid claims still needed under the claim window?

They are, for every HTLC with two stages. A phone with no UTXO has 144 blocks to claim, and gets its own balance only after 720. [A payer can also choose](claim-window.md#what-is-left) when that window starts.
But a bonded claim pays its own fee, which took the hub's prepaid signatures in the rush from 2.8 for a payment to 1.3.

## Designs that were not built

These are the hub's counts for a payment in 0.5.0's protocol. The small rush has ten times its share of candidates. The other column counts only channels that had all three.

| Made / checked | `rush.toml --scale 0.08` | `three-candidates.toml`, above dust |
| --- | --- | --- |
| Commitments | 4.1 / 4.1 | 2.8 / 2.8 |
| Timeouts, with their prepaid forms | 2.3 / 1.8 | 18.1 / 4.0 |
| Claims that are not bonded, with theirs | 1.7 / 0.8 | 0.1 / 0.2 |

A payer's HTLC stays in 4.5 of its commitments on a busy channel, and each has its own txid on each of four fundings. No signature of those can be left out in this protocol. None of the three designs below has been attacked by a reviewer.

**A larger reserve by agreement** would save up to 1.7 signatures. A node would say in `init` how much reserve it will keep, and its peer would ask for up to 1% of a new channel, where 100,000 sat is now the most. Nothing else changes.
It helps only if merchants offer that by default, which locks 1% of their money for 2% of the hub's CPU. We decided against it.

**Delayed refunds** would save every timeout on an end payer's commitment: 2.3 signatures in the rush, and 18 of 21 with three candidates. The payer would take its HTLC back alone, after its whole `to_self_delay` and with no CLTV.
- The hub has 720 blocks to punish that output, as for `to_local`, where it now has 864. A cheat keeps nothing, so it needs no bond.
- The receiver admits such an HTLC only if its expiry is at least 6 blocks short of the tip plus that delay. So no refund can come early, and no expiry is in the script for a restored hub to search.
- The payer has its money sooner, and needs no coin. But its failure is final only after 720 blocks, so a forwarder must never use it.

It needs a new way to spend in the claims, the sweeps, the salvage, the tower and the simulator. It was [built later](delayed-refunds.md), for channels with candidates.

**Bonded timeouts** would save the hub's checks of timeouts. On the last hop its own refund would wait only for the claim window, within the same half of its reserve as bonded claims. That cuts a phone's time to punish those outputs from 2,016 blocks to 144, so we rejected it.

## Wrong guesses

- **That `settled` would save a third of the signatures.** It saved a ninth in the rush, and none on a full channel, where the preimage arrives together with its signature. It would also need new stored state for retransmissions.
- **That a claim which can raise its fee is never worse than a prepaid one.** A bid with a low estimate could rise only to a twentieth of its HTLC or to its prepaid fee, and it no longer had one. An existing test lost 8,500 sat. A bonded claim now rises as far.
- **That a side which has its reserve can never spend it.** A model that tested the real programs stole 50,000 sat from a running hub. Its peer offered fixed keys and posed as Core Lightning, whose HTLCs may pass a candidate's reserve
  and are failed afterwards. It offered its reserve, and withheld a revocation until the splice had locked, when that later check no longer applied. The check now holds every peer to its reserve on every funding, and a peer with fixed keys gets no such leave.

## What is left

The same tester found batch-2, which concerns HTLCs with two stages: coins that are short for a batch of claims pay for none of them. No fix has been tried.
`claimHTLCs` should probably keep the largest claims that its coins can pay for, while it still asks the wallet for enough for all.
