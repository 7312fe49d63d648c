# Reviews of a small reserve and of delayed refunds

Both designs were attacked on paper, against 08a6d16c, and neither was built then. Only the refund's script was run. Other figures are arithmetic.

The bar: a cheat never keeps more than it forfeits, no time to punish shrinks, and an honest party that keeps today's duties loses nothing that it keeps today.
A commitment is mined at height `m`, and an HTLC expires at `E`.

| Design | Verdict |
| --- | --- |
| A buyer's reserve of zero | Do not build |
| A buyer's reserve of the dust limit, 354 sat | Build, for a buyer that asks. It widens window-3 for small payments |
| [Delayed refunds](htlc-signatures.md#designs-that-were-not-built) as first written | Broken in five places |
| Delayed refunds by the rules below | No theft was found. The payer pays [two prices](#what-the-payer-gives-up), so the bar's last clause is not met to the letter |
| Other ways to sign less | None meets the bar |

## A. The reserve of a sold channel

### The rule

When the hub funds a channel for an order, the buyer's reserve is 354 sat if its `init` has fixed keys and its order asks for the small reserve. Any other buyer keeps today's rule,
since `open_channel` names the reserve before the hub knows the peer's dust limit. A phone asks by default, and a node that is always on does not.

1. The hub refuses an `accept_channel` whose dust limit is over that reserve. `takeTerms` does not compare the two today.
2. The quote states the reserve, and the buyer refuses an ordered channel that asks for more. Today it accepts a tenth of the capacity. The warning in `app/node/order.go` uses the quoted sum.
3. The reserve is fixed for the channel's life. An open channel's is never lowered, because its revoked commitments hold HTLCs that were bonded against it.
4. HTLCs are bonded against the reserve and never against the balance, which a cheat spends before it publishes. `bonded.go` and `bond.go` do not change: half of 354 sat is dust, so nothing is bonded.
5. The hub's own reserve does not change. Nor does that of a user who opens a channel, since `worstShortfall` counts on an opener's reserve to pay for HTLCs that cross.

### What a dishonest user gains

A thief already chooses a reserve of 1,100 sat, by making its first payment small. So the reserve deters nobody today, and the hub's protection is its penalty. The change saves a thief 746 sat for each channel.

| Attack | With 354 sat |
| --- | --- |
| It spends all, and publishes a revoked commitment | It keeps its anchor of 330 sat and forfeits 354. It wins only if the hub fails to punish for 720 blocks, as today |
| It takes bonded HTLCs | There are none |
| It bloats a commitment, or waits for a spike | Bonds and `pinSpare` go by its balance. It can burn 100,000 sat more than it owns, and 50,000 in penalties, as today. No limit adds that up across channels |
| It holds forwards | Quotas go by what the hub funded |
| It splices | A splice-out keeps the reserve and the bond, and a splice of a channel with fixed keys moves no reserve |
| It leaves a commitment with no output | Once it has had its reserve, its own output is always there. `checkRelays` covers a shortfall that it brings about itself |
| The tower | It guards against the hub's commitments, and the hub's reserve is unchanged |

With zero, the cheat keeps its anchor and forfeits nothing. BOLT 2 and 0.5.0 refuse such a reserve, so it needs a feature bit. And after a splice-out of everything, the hub may spend its own reserve on the feerate
(`PayableRate`), which can leave a commitment with no output. All that would free 354 sat.

### What the user loses

Payments of up to half the former reserve were bonded, and now have a prepaid claim, whose fee a phone with no coin cannot raise. So [window-3](claim-window.md#what-is-left) reaches them. That is 550 sat in flight
after a first payment of under 11,000 sat, and otherwise at most a twentieth of the first payment. This misses the bar, which is why the buyer must ask, and the manual must say so.
The hub makes two more signatures for each commitment that holds such a payment.

### Tests

Receive 4,000 sat and spend down to 354. Publish each revoked commitment, and see that the cheat ends with at most its anchor. Check that no HTLC toward the buyer is bonded, that splices both ways keep the reserve,
and that a dust limit of 546 and a reserve above the quote are refused.

## B. Delayed refunds

### What breaks the first version

| Attack | Result | Rule |
| --- | --- | --- |
| A revoked commitment holds the cheat's whole balance as an HTLC | The hub has 720 blocks to punish, where it had 864 | 1 |
| The payer has its commitment mined while the hub is behind, and the hub admits the HTLC by the chain's tip | The refund comes before `E`, and the hub loses a forward | 4 |
| The cheat waits. Penalties on HTLCs have no deadline, share 50,000 sat, and are given up after 1,008 blocks | It keeps every output that the hub put off | 6 |
| The hub has lost the HTLC's row of the penalty history | Today it still punishes the second stage, whose script has no payment hash. Now the cheat keeps the HTLC | 7 |
| The payer refunds with a false lock time | A restored hub searches from that lock time for its own offer to the payee, and never finds it | 9 |

### The script

`D` is the payer's `to_self_delay` plus 144, which is 864. Only the HTLC's output on the payer's own commitment changes, between `OP_NOTIF` and `OP_ELSE`:

```
two stages:  OP_DROP 2 OP_SWAP <local_htlcpubkey> 2 OP_CHECKMULTISIG
delayed:     OP_2DROP <D> OP_CHECKSEQUENCEVERIFY OP_DROP <local_htlcpubkey> OP_CHECKSIG
```

The refund's witness is `<local_htlcsig> <>`, with sequence `D`. The script has 162 bytes with fixed keys, two more than today's, and the payment hash moves by two.

btcd's engine ran it under the standard flags with three signers, six witnesses and seven sequences. It accepted only the payer's refund at 864, the hub's claim from 1, and the penalty.
The refund also takes a selector that is not empty, so readers must go by the script's own tests. A refund's input is 100 vB, and a penalty's 117. Today's `ReadHTLCScript` does not recognise the script.

### The rules

1. **The flag.** A new feature bit counts only with fixed keys, and a cluster sets it behind a format gate, since every replica punishes. An empty TLV in `update_add_htlc` makes the HTLC *delayed* on each of the
   offerer's commitments and candidates. It is stored and retransmitted like the window's flag. `commitment_signed` has no signature for that output, and `close_details` has zeros and the flag.
2. **The sender** sets it only for a payment of its own to a hub, if it is no hub, does not forward, has no invoice with that hash, and `E <= height + D - 72`. Any other HTLC gets two stages, and is never refused for that.
   A payment within the hub needs about 432 blocks, and a trampoline payment 576 and the final delta, so both fit in 792. Long blinded paths fall back.
3. **The receiver** sends a warning for the flag without the feature or the window, with a prepaid timeout, or if it is no hub itself. So no commitment with a tower's branch has such an output, and towers need no new penalty.
4. **Admission.** The hub forwards, holds or settles the HTLC only if `E <= R + D - 6`. `R` is the last block in which this channel has seen its funding and all candidates unspent. It is never the server's tip.
   Otherwise the hub fails the HTLC as retryable, and the payer's next attempt has two stages. Since `m >= R - 1` after a reorg of two blocks, no refund is valid before `E + 5`.
5. **The hub's claims keep today's deadlines,** by `max(E, m + 143)`. The further blocks are only slack, and no delta or limit may count on them.
6. **The penalty has a deadline,** `m + D - 1`. It may wait within today's budget until `m + 144`, and then bids as a penalty on a balance does. It is never given up while the output is unspent.
   In the last 144 blocks it may spend the whole amount, and small outputs share a transaction. With half the amount, a cheat would net up to 226 sat on an output for each sat/vB, where today it nets 76. With this rule it nets 17.
7. **The penalty history is data that cannot be replaced.** It must be in every backup, move and replica that has the revocation secrets, and a replica with a damaged row must get it from another.
   The search tries both scripts for each HTLC that we received. A penalty that ends with an unexplained output raises an alarm.
8. **Reading a spend.** A refund can pay any script, so `Staged` is false for this output, and no second stage is watched. For the hub, a spend with no preimage and no penalty is a refund; today's `seemsToGoBack` would take it for its own claim.
   The hub can give the payer's refund the witness of a claim. So the payer goes by what the transaction pays, as in `paysOurSweep`, and sweeps each refund alone.
9. **A restored hub** tries both scripts for each preimage. An honest refund has `E` as its lock time, so today's search comes first. If that fails, the hub tries every expiry from its backup's height to `m + D`.
   The hash now shows 720 blocks later, so closed channels, spare preimages, `paid_htlcs` and `close_details` are kept for 720 more blocks. TLV 15 of `paid_htlcs` ranks an HTLC among those of its own kind, and the list gives that kind.
10. **The payer's result.** The payment is `pending` until the refund has 3 confirmations, and is not retried or failed sooner, whatever the hub says. On its own commitment the last safe block is `m + D - 1`, and on the hub's it is today's.
    A small payment may become `unknown` at today's height, but the output is still watched and swept. The payer closes at `E + 2` as now, and uploads the HTLC's terms to its vault when it does.

### Attacks that fail

| Attack | Why |
| --- | --- |
| Closing early, on any candidate, or before a zero-conf funding is mined | The delay counts from `m`, and rule 4 bounds that |
| A held invoice, or a sleeping payee | They end by `E` |
| Pinning or cycling the hub's claim or penalty | The payer has no valid spend before `m + 864`. Today it has one from `m + 144` |
| A payer that forwards in secret | It risks only its own money |
| A freshly revoked commitment, which today gives the hub until `E + 720` | A cheat can already wait for `E` to pass, so 864 blocks is the least in both |
| A restored payer | It needs the terms, as today, but neither a signature nor a coin |
| Bonds and the limits on strangers | A delayed HTLC burns no more than one with two stages, and has no prepaid fee. The sums do not change |

The payer can spend its money at `m + 864`, which is never later than today's `max(E + 1, m + 144) + 720`.

### What the payer gives up

- **After its own force-close, a payment stays open for six days and not one.** The hub can still complete it in that time, with the preimage. An app that ties a preimage to a deadline elsewhere, such as a swap, must allow for that.
  If the close is prompt, the end is about 1,660 blocks after the payment, within the 2,016 that the API allows any payment.
- **A phone that loses its disk in those five further days needs the payment hash to refund.** Today the second stage would already have paid a script that any backup can rebuild. With no vault and a backup older than the payment, only the hub can give the hash.

### What must change

Paths are under `internal/`. The list comes from reading and from searches for the other two flags.

| Place | Change |
| --- | --- |
| `bolt/bolt3`: `script`, `template`, `bonded`, `window`, `witness`, `sign`, `prepaid` | The script, with `D` in `Keys`; `HasSecondStage`; both offered kinds; the sequence; `ReadHTLCScript` |
| `bolt/lnwire`: `features`, `update`, `closedetails`, and `paid_htlcs`; `base/format` | The bit, the flag and the gate |
| `protocol/channel`: `offer`, `update`, `admission`, `force`, `closedetails`, `receipts`, `towerclaims` | Rules 2 to 4 and 9. Signatures have new indexes |
| `protocol/channel/commitments`: `htlc`, `update`, `records`, `draft`, `format`, `position`; `fees`: `prepaid`, `signatures` | The stored flag, no prepaid timeout, and the count of signatures |
| `money/claim`, `money/risk/deadline` | A refund that is not presigned, the penalty's deadline, and a `Timelock` that knows whose commitment it is |
| `protocol/onchain`: `snapshot`, `path`, `spend`, `plan`, `batch`, `publish`, `fee`, `credit`, `cosigned`, `deadline`, `outcome`, `smallhtlcs` | Rules 5, 6 and 10 |
| `protocol/onchain`: `winner`, `observe`, `recognise`, `search`, `punish`, `timeouts`, `postbackup`, `peerreport`, `unread`, `found`; `protocol/stray`; `protocol/breach` | Rules 7 to 9 |
| `protocol/payer`, `protocol/htlcswitch/orphans`, `groups/shard` | Any wait that assumes a result by `E + 144`, the retry with two stages, and how long closed channels are kept |
| `lab/sim`, `lab/audit/windows`, `lab/rig` | The new deadlines, and a scene for each row of the first table, which must fail without its rule |

The gain is 2.3 signatures of 8.1 made in the small rush, and 18 of 21 with three candidates. No check is saved. In the rush that should be under 5% of the hub's CPU, so the case for building it is the candidates.

## C. Other ways to sign less

A second stage lets a payee show the preimage early while the output stays open to a penalty. Without one, the owner must wait out the time to punish, or keep what it takes.
Only an end payer's refund can wait that long at no cost to a third party.

| Design | Why not |
| --- | --- |
| Delayed refunds on the hub's commitment | They would wait 2,160 blocks, which no forward's incoming HTLC outlasts |
| The hub claims alone after 2,016 blocks on its own commitment | The payer's timeout must come later still, so a hub that closes holds its money for two weeks and not a day |
| The payee claims alone after 720 blocks | Its window becomes 864, and the last hop needs 1,008 blocks of delta |
| Bonds in both directions, or on the balance | The first cuts the time to punish, and the second bonds money that the cheat can spend |
| No HTLC signatures on a candidate until it is mined | The peer can withhold them, and the HTLC is then stuck or lost. Segwit signatures always cover the outpoint |
| One second stage for all HTLCs | One claim invalidates it for the others |
| No signature once the hub has the preimage | The payee would revoke its only means to claim. Paying it in that same commitment is safe, but that is `settled`, which saved a ninth |
| Checking signatures later | The check must come before the revocation. [Batches](cheaper-signatures.md) were weighed, and gain little |

After delayed refunds, most of what is left is the commitments' own signatures, which only fewer commitments can save.
