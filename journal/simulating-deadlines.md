# Making the simulator find faults of deadlines

## The problem

100,012 seeds passed on code in which an honest hub kept a payee's money, a blind hub forwarded, an old phone published a revoked
commitment, and three kinds of channel closed or stopped for nothing. The reason was plain once we counted. A storm had about 15 blocks
and an HTLC 120, on purpose, so that "no channel closes unless asked" could be a rule. Nothing that depends on a deadline was ever tried.
And the rule on payments ended with "the chain may have had the last word" whenever a channel had been forced closed.

## Time

A real block is 600 s and the node's timers are 1 to 60 s. Raft's heartbeats make each simulated second cost something, so 150 real blocks
were out of reach, and moving every clock on at each block would only have tested elections. A long storm has a block every 2 s instead.
That bends the ratio by 300, and most false alarms came from there (below). Three seeds in eight are long. They keep a third of the usual
traffic and short faults, and a delay of 288 blocks where the others have 720, since waiting that out was much of their cost.

## Rules that allow for a cause

With real deadlines a close can be right, so each rule needs to know what the faults made impossible. We took that from the faults, not from
the node: a phone that sleeps and would hear a push counts as reachable, whether or not the hub raised a wake. Had we asked "was the link
up?", the missing wake would have excused itself. Likewise the closer's own absence is no excuse, which is all it takes to see a phone that
closes as it wakes. A node is held to be blind only for payments that were ordered after it had to know, so that a frozen gate or a repeat
after a reconnection cannot look like a fault.

For payments, `fate.go` finds the commitment that closed each channel and the witness that spent each HTLC. Both ends' records are held
against that, and the count of coins uses it.

## On the code before the fixes

The first version ran on 0273631. Of seeds 1 to 400, 77 failed.

| Fault | Seeds | First | Rule |
| --- | --- | --- | --- |
| A blind node offers or claims | 32 | 4 | No new HTLC while blind |
| A sleeping payee is signed to, and not woken | 13, and 10 closes | 48, 17 | No offer to a suspended phone; no needless close |
| An old phone on a syncing server | 10 | 100 | No revoked broadcast |
| Paid at one end, failed at the other | 4 | 40 | Both ends agree |
| A phone with no coin loses a claim | 2 | 244 | A running payee keeps it |
| A drained channel stops | 1 | 44 | Honest nodes never warn each other |
| A phone closes as it wakes | 1 | 174 | No needless close |
| The hub keeps a payee's money | 0 | | |

We read few of those traces, so the rows go by the rule that fired. The other 4 were a wait that was too short for a payer with no coin.

## With each fix taken out

Each change was made alone in a copy of 17e58d7, and run for seeds 1 to 300, which all pass without it. The third row needed one more rule, and
was run a few commits later: before it, all 300 passed.

| Fault | Change | Failed | First | Rule |
| --- | --- | --- | --- | --- |
| The hub keeps a payee's money | `htlcPath` goes by the snapshot's preimage | 1; 5 of 900 | 244 | The hub gains only its fees |
| The ends disagree | `lapsed` is false for an HTLC with no output | 5 | 31 | Both ends agree |
| A lost payment can be settled | `claimable` is always true | 1 | 157 | The same |
| A blind node goes on | `Follower.Blind` returns nothing | 33 | 9 | No new HTLC while blind |
| It keeps its leads | `SetUnfit` does nothing | 13 | 68 | A leader sees the chain |
| Catching up uses up the wait | `Follower.News` is always true | 9 | 38 | No revoked broadcast |
| A drained channel stops | No room is kept for crossing HTLCs, and `checkRelays` takes no shared fee | 7 | 62 | Honest nodes never warn each other |
| Connected taken for awake | `doubted` returns nil | 15 | 2 | No offer to a suspended phone |
| No wake for a committed HTLC | `keepVigil` does nothing | 5 | 6 | No needless close |
| Closing on waking | `hearsFirst` waits only for unread blocks | 5 | 65 | The same |
| No coin | `claimPrepaid` does nothing | 4 | 22 | A running payee keeps its claim |
| One down, another restarts | `mindSideline` does nothing | 17 | 1 | The hub goes on by itself |
| Members sleep | No wake for a settlement (in one run with the row above) | 68 | 2 | The last splice locks |

The first attempt at this table was nearly empty: of five fixes taken out, 200 seeds caught one, once. Rules were not the trouble. The
fixes had made the faults harder to reach, and the draws had to follow.

- **Draining.** Commitments now pay 5 sat/vB, so it takes about 100 crossing HTLCs where 36 had done. The number is now drawn from what the
  opener has kept back, and the link is held so that they do cross.
- **Old copies** were 30 s old, and had nothing to catch up on. Half of the long seeds now copy the phones' disks and mine 160 blocks first.
- **The hub's gain** needs a payee whose preimage arrives and whose claim does not. With prepaid claims that is rare. It came back once phones
  with only the released features could lack a coin, and once a second mishap often followed the first. It is still the rarest.

## What it found in the mended code

| Fault in the node | Seeds | Check |
| --- | --- | --- |
| A shard compared the end of a settlement's wait, set by another machine's clock, with its own. With 20 s between them no member was woken | 15 of 500 | Sleeping members lock |
| After a crash in an opening, the search for lost channels swept a known channel's balance too. The export called it a deposit, and wrote the channel off | 1 of 700 | The export reconciles |
| Leaving the close of an unfunded channel to the peer was not stored | 1 of 500 | Store against memory |

## Where the simulator was wrong

| It failed | Because | Now |
| --- | --- | --- |
| A close 2 blocks after a held payment was settled | The hub waits 3 s before it probes, and the blocks took 1.9 s | A preimage of the last 15 s is a cause |
| A close 11 s after a failover | A new leader wakes nobody for 10 s | A fault counts for 15 s, not 10 |
| A close after eight wakes | They were lost while the phone was offline | Pushes wait for it |
| An HTLC from a machine with a pruned server | It had just taken the lead, from where the last leader had read to | Counted from its first missed block |
| No leader, or a blind one | In the 30 ms of a handover; 50 ms after another server recovered | A second's grace; a recovery starts the 15 s again |
| A payer with no coin had no answer in 5 minutes | Its timeout waits for its own balance | It must have one when its channel has closed |
| A channel never closed | Its splices were dead and never broadcast, so their coins were unknown | Read from `tx_add_input` |
| The hub signed before its disk had the commitment | It was a repeat, asked for by a liar's stale `channel_reestablish` that the hub read after a reset | The transcript keeps such a stray |
| An old phone published a revoked commitment | It was ordered to, the revocation had been lost on the way, and the hub called that commitment current | Allowed in just that case |

The last narrows an old rule. We considered making the phone wait instead. An honest hub does not have the secret, and a dishonest one can
claim the same numbers whenever it likes, so waiting would protect nobody.

## One seed in two thousand

With those mended, sweeps of fresh seeds still failed about once in 2,000. We read every such trace. A seed replays only on the commit that
found it, so each cause was confirmed by putting its fix alone on that commit, or by a small test that fails without it.

| Seed, commit | Fault in the node | Fix | Test |
| --- | --- | --- | --- |
| 101021, 3cf491e | A phone force-closed and was restored from a copy made just before. It went on, revoked the commitment in the mempool, and lost its balance | a437060 | `TestAnOldDiskDoesNotRevokeItsOwnUnminedClose` |
| 140482 and 134561, fcd6e34 | A payee that read over 2,016 blocks at once forgot a close before it reached the tip, where it would have reversed an invoice | 53c2670 | `TestASmallPaymentIsReversedHoweverLongItsPayeeWasOff` |
| | A block spent a coin before its grant reached the shard. Every timeout was then built on that coin | 4f874d3 | `TestAClaimGetsAnotherCoinIfItsOwnWasSpentOnTheWay` |
| 7720224, 827b16e | A penalty's witness pointed into state that a reorg clears. With its key zeroed, the script took the timeout's branch | 65c9cf4 | `TestAReorgLeavesAWaitingPenaltyAsItWas` |
| 712385, 9aff107 | A forward was claimed over 100 blocks after its incoming channel had closed. That channel was gone, so no books took the preimage | 6113841 | `TestAForwardThatOutlastsAPenaltyIsInTheBooks` |
| 2100560, bc07139 | A hub 2 s from catching up refused a splice's lock time as in the future, and the request failed for good | The proposer tries again with none | `TestASpliceOutlastsAPeerThatIsBehindTheChain` |

For the last, the hub could have gone by the best height that it knows, but a stalled server knows none better. Taking any lock time while blind would
let a peer freeze the channel. The lock time only guards against fee sniping, and settlements have none.

We first blamed 712385 on the revoked commitment that closed the channel. Any close does it that leaves the HTLC no unspent output, and with dust
the payer is never told either (`TestAForwardThatOutlastsTheCloseThatLostItIsInTheBooks`). The close counted only what the chain owed it. It now
also waits for the switch's word on each incoming HTLC. Letting the switch enter the loss would have mended the export, but not the payer's answer.

Other seeds showed a wrong rule. In 2200302 (bc07139) the count of coins did not allow that the payee that was away can be the hub. In 2100710 a payer
with an old disk repeated its order, and the rule dated the hub's forward from that, 6 s after the hub had taken it. It now goes by the order for which
the payer last sent an HTLC. The rest needed a decision.

**A claim that costs more than half.** In 141395 (fcd6e34), and in 2000536 and 2000667 (564f948), payments of 3,400 to 3,944 sat were reversed at
12 sat/vB. The rule allowed that only up to 3,000 sat, which is about the price of spending an output of the peer's commitment. On its own commitment
a payee needs an HTLC transaction and a coin, over 3,000 sat at that rate, and in the first seed about 2,800 more to get the commitment mined. Spending
that would leave it little or less than nothing. Raising the limit to 6,000 would have excused cheap markets too. The rule now prices the claim in each of the last 18
blocks, and excuses it only if it was over half of the payment in all of them. The count of coins needed the same (318659, at 0245023).

**A small forward that its payer takes back.** In 710682 (9aff107) both channels had closed with 456 sat in flight. The payee showed its preimage, and the
hub left it the output for good. The hub's own claim was not worth its fee, and the payer, an older node that cannot be told, took its money back. Each
record is true of its own channel: the payer has its refund, the payee has the output it would have had anyway, and the hub has entered the loss.

| Option | Why not |
| --- | --- |
| The hub takes its word back, and the invoice is reversed | It would then take back an output whose preimage it has passed on, which [one rule](agreeing.md#paid-or-taken-back-never-both) forbids for good reason |
| It sends the older payer `update_fulfill_htlc` | c30e0fd would say `succeeded`, and take the money all the same |
| It claims at a loss | A fee for nothing, and too dear in any other market |

The rule already allowed a small forward at the hub's cost if the payee spent the output. It now allows an unspent one too, if the payer is older and
the hub's export has the loss.

**A forward claimed after the hub gave it up.** In 304010 (0245023) the payee took 448 sat on chain 27 blocks after its expiry. The hub had
[failed it](agreeing.md#two-limits-that-every-node-has) at 12, and so paid. The payer's own output was not worth taking back, so it stays `unknown`, which
is true. The hub could pass the late preimage on, but only by remembering forwards that it has ended. The rule now lets that pair stand if the claim was mined so late.

**A funding mined after 2,016 blocks.** In 2202917 (bc07139) an opener vanished with its funding unmined, and got it mined 2,038 blocks later. The hub
had forgotten the channel, as BOLT 2 says, so the opener's push stayed on chain. The hub had never counted it. The rule now allows that one output.

**A hub that was down through an expiry.** In 311688 (0245023) a second machine restarted 9 s after the first had died, so the hub waited for 75 blocks, and a
payer took back two forwards that the hub had paid. The rule on payments allows that. But this payer later lost its disk, which left the judgement to the
count of coins. That now allows it too, if the hub missed all of the HTLC's last 18 blocks.

**A claim after the expiry.** In 740892 and 632702 (6a3779b) the hub read a late payee's preimage from the mempool, and its own timeout won. That was
[the node's fault](agreeing.md#a-late-claim-against-our-timeout).

**A claim priced before it could be made.** In 718899 (6a3779b) a held payment of 3,047 sat was settled 15 blocks before its expiry, and the hub did not hear. The payee
gave it the usual 3 blocks, and closed. By then the market was at 12 sat/vB, and stayed there. We had guessed that the limit of 3,000 sat was too low, but the rule had priced the claim
in blocks before the settlement. It now begins when the payee has the preimage and has waited those 3 blocks, or has a close.

**A funding forgotten by a hub that had lagged.** In 604832 (6a3779b) the hub accepted a channel while all its servers were 3 blocks behind and could not tell. It forgot the channel
after 2,016 blocks by its own count, which is all that BOLT 2 can ask. The rule now counts from the height that the node could know. A syncing server has the headers, and is no excuse.

## Store against memory

`CompareWithStore` holds a channel's records against its memory after each save. A first version decoded the channel and encoded both, and
made four packages' tests cost half as much again. That of 19c784d only encoded, added about 6% to them, and was 12 to 15% of a seed. The shipped node
pays a nil check for each saved channel.

At 19c784d we switched off each of the 55 calls of `changed()` in turn, and ran the short tests of five packages. The comparison caught 42.
The other 13 are reached by the full tests, but in the short ones memory and store never differed without them.

## Cost

`go test ./internal/lab/sim` took 193 s of CPU at c30e0fd, and 410 s with long storms. Shorter delays and a lazier collector brought that to
270 s, for the same 200 seeds and twice the simulated time. The host was busy, so these are rough.

Seed 2601925 at d21ba01 closed a channel whose phone could have been woken. A hearing held the close back, but an HTLC that was already overdue no longer counted
toward the next wake, so the wakes grew further apart. It now raises one at each block. The first fix began only once the HTLC was overdue, and seed 506177 at e1fc56f found
the gap: in the blocks around its expiry nothing asked for the next look.

Seed 519927 at e1fc56f had a payee return after 2,016 blocks, reverse a payment of 507 sat, broadcast a claim for it and forget the close. An output that the close
has given up is no longer claimed (6a3779b). Seed 605140, where such claims held a coin for good, passes with that too.

## Still open

| Commit | Fresh seeds | Failed |
| --- | --- | --- |
| 0245023 | 20,000 | 4 |
| ea45826 | 20,250 | 1 |
| e1fc56f | 20,000 | 2 |
| 6460b29 | 20,000 | 4 |
| 6a3779b | 20,300 | 3 |

Each of those is explained. Seeds 619267, 719933 and 412859 have [their own entry](coins-of-given-up-claims.md), and pass with 7857618 and 31ae7ab put on the commits that found them.

619267 also showed a gap in the count of coins, which is left as it is. When a payee has an old disk, the count does not allow for a forward that the hub is priced out of claiming
after a close, though the rule on payments does.
