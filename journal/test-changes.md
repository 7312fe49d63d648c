# Tests that were changed after they failed

When a fault test fails, the system is fixed. If the test itself is wrong, its replacement must be as strict, and is checked by
a model that wrote neither it nor the node. This is that check. Many of the changes were made before the test's first commit, so
their earlier form is known only from the journal.

## Channels and settlements

| Change | Verdict |
| --- | --- |
| `newHarbor` ages the hub by an hour | **Justified, but it lost a case; restored.** For 10 s after it starts, a shard takes an absence for its own failover, and the round waits up to three times 2 s. Without the hour, 6 tests fail. They pass again with that rule switched off, so it is the only cause. But no test then lost a member for good at each step on a young shard. `TestAMemberVanishesFromAShardThatHasJustStarted` does, and passes |
| `TestHazard26...` expects `splice_locked` before the resent signatures | **As strict.** The hazard asks for exactly that order, and the test compares the whole sequence |
| Hazard 11 lost the case of a marked shared input that also has `prevtx` | **Right to drop the abort, wrong to drop the case; restored.** BOLT 2 forbids sending it, but does not ask the receiver to abort. `TestHazard11AMarkedInputIsSharedEvenWithPrevTx` requires that the funding's value is not counted as the sender's, and passes |

## The replica

`TestCutOffLeaderAnswersNothing` and `TestFailoverAndWholeRestart` now wait for all three replicas before the fault. **Justified.** The
wait that they ran into is the restart rule, their assertions are the same, and the early cut has a test of its own.

## The simulator

| Change | Verdict |
| --- | --- |
| A vanished peer may lose the HTLCs offered to it, on the hub's commitment and later on its own | **Right, but too wide; tightened.** It took every such HTLC off the peer's due, also one that had never been added to it. The peer could then be short by that much unseen. Now only a payment that the peer recorded as received is excused |
| The error for a revoked commitment is due | **Weakened; tightened.** It excused the log message whatever it said, so also "unknown commitment" and "unknown splice" at a sound node, and an honest close taken for a cheat. Now it must name the transaction that a peer cheated with |
| The run does not wait for a peer that has lost a splice | **Justified.** It applies only to a node that lost its disk, once its close is mined and it shows nothing left to recover. Its balance must still be swept |
| A restored phone has a minute to find its balance | **As strict.** The condition is the same. It had been judged at whatever instant the run ended, and no promise is that quick |
| The calm waits for unnoticed broken links, and for unanswered requests | **Stricter.** The 60 s still run from the end of the faults, and now include noticing. Before, a channel could count as converged over a dead link |
| The transcript knows a new commitment by its place | **Stricter.** Going by content missed one that changed nothing. Two different commitments with one number still fail |
| The anchor reserve counts as money in the wallet | **As strict.** Each coin is still held against the chain |

With both tightenings, seeds 1 to 300 pass, with 65 penalties and 46 vanished peers.

## The outside check

| Change | Verdict |
| --- | --- |
| `live()`: a closing end with candidates is compared as an open one | **Justified, and stricter overall.** BOLT 2 forbids `shutdown` until the lock. Four other checks now cover such ends too, and two forgeries pin it |
| Coins of the anchor reserve may stay reserved | **Weakened; tightened.** The limit was the node's own figure, so any stuck coin passed under that name. It is now the documented setting, 2,000,000 sat for the hub and 0 for a phone, with a forgery. The node passes |
| `mayBeDead` follows the other members' fundings | **Justified.** It needs a rival spend 3 deep on the chain by the time of the answer, which is the protocol's definition of death. No forgery pins this branch. An older excuse is looser: a settlement that ends abandoned excuses its candidates at any time |
| The driver closes the old disk's second channel | **Justified.** That channel has not changed since the backup, so nothing would close it. The first channel must still get itself closed, and the sums due are the same. Nothing checks that the unchanged channel would have gone on |
| Each calm lasts a second longer | **As strict.** The judge's 60 s did not move |

## Other implementations

We read Core Lightning at `090f4b0e6`; the line numbers are of `channeld/channeld.c`.

| Fault | Whose |
| --- | --- |
| A payment given during a pause is lost | Theirs. `update_queue` is filled at line 370, and never read |
| It never signs for an update that crossed its `stfu` | Theirs. `send_commit_if_not_stfu` sends nothing after its own `stfu`. BOLT 2 forbids only updates then, and forbids our `stfu` until ours are signed for |
| It hangs up on an `stfu` that crossed its `commitment_signed` | Theirs. Line 323 counts its own updates, and BOLT 2 restricts only the sender's |
| A splice-in that is cut before it has signed its coins | Theirs. Line 5695 leaves the splice out of `channel_reestablish` but keeps it stored, and line 2423 then fails the channel for a commitment without it. Its own abort names no splice to delete |
| Its commitment on an unlocked splice is invalid | Theirs. `sign_last_tx` always uses the channel's locked funding key |
| lnd cannot read `fee_insufficient` | Theirs. `FailFeeInsufficient.Decode` parses an update even of length 0, which BOLT 4 tells nodes to send |

| Change | Verdict |
| --- | --- |
| Splicing under load became `TestCLNLocksABusyChannel`, which pauses between bursts, and `TestCLNPaysDuringItsPause` | **Weakened, and not restored.** No test could require such a splice to succeed against this version. But none now pauses a busy channel with it at all, so the 2 s limit and the hub's books are not checked when either `stfu` crosses traffic. `TestCLNPaysDuringItsPause` holds the books exactly, for one of the three faults |
| Four cuts of their splice-in expect a force-close | **Justified.** Three require their exact error, and the fourth their `tx_abort` and an empty mempool. All require the hub's balance back within 15,000 sat, against a splice of 200,000. They pass, and will fail when the fault is mended |
| lnd may answer `UNKNOWN_FAILURE` | **Justified.** It must name the hub as the source, the books must not move, and the text is one that only lnd gives |
| The multi-part test waits for the phone to reconnect | **Justified.** The machine that it kills may have led the phone's shard, and a retryable refusal is then right |

## The lab

| Change | Verdict |
| --- | --- |
| Four cases of "refused by name" are gone | **Justified.** The lab now plays those keys, and `TestWorkloadsCoverTheFormat` requires them |
| The doctored record for an unannounced lock removes less | **Stricter.** The audit no longer takes an end's word that it announced, only the wire's |
| A doctored pending amount moved to the member's end | **Justified.** Zero was right at the hub's |
| Peers are spread over all workers | **Justified.** It removed a bottleneck of the lab, and changed no schedule or limit |
| `slow-disk`, `restart-storm` and `three-candidates` were run until they passed | **No file or limit changed, but these are reruns.** After the lab's fix, each failed once on latency and passed once, on a quieter host. The hub's wait for a core supports that cause, and [every run is listed](lab.md#runs). One pass in two does not show the latency limits, least of all at 917 ms of 1,000. They need repeating on an idle host, with the number of runs fixed beforehand |

Three sets of limits are looser than the format's, and the history does not show that any followed a failure. `blackouts.toml` and
`machines.toml` allow 4 extra transactions, and the first a p99 of 1.5 s. `quick.toml`, the only one in CI, allows a pause of 60 s and
convergence in 120 s, so there only the simulator, the rig and the outside check hold those two promises. The 24 random workloads
allowed a pause of 2.5 s, so they say nothing of the fifth promise.

## After the last check

These four were judged by reading the code. No seed or record was run again.

| Change | Verdict |
| --- | --- |
| The simulator's last splice allows for unanswered payments (3309826, seed 49216) | **Justified.** Sound nodes have answered everything by then, so only an unsound or vanished peer's payment through the hub counts. It may take the balance, and a refusal for the reserve is then right. The splice must still lock at the first try within a minute. A payment that is already an HTLC is taken off twice, and a channel is passed over, as before, if neither end has 20,000 sat |
| The simulator draws the next block again when the storm ends (3b31024, seed 35811) | **As strict.** The calm was meant to have a block every 2 s, but inherited the storm's last draw, and nothing locks without blocks. No limit, storm or assertion changed. Every seed's ending shifts, so earlier sweeps were of other endings |
| `enterBumps` charges an end that bumped its peer's splice (7260a28, seed 90) | **Right, but weakened; tightened below.** `BumpSplice` names only a channel, so the old judge was wrong, and the sums must still match the chain exactly. But any earlier bump by that end on that channel will do, however old, and the driver bumps often. From then on the end may pay any share of a standard splice's fee that it did not ask for, if both ends report it so. That used to fail `books`. It should require a candidate that replaces another, that is the peer's locked request, and that a bump can have made, one for each call, with the share bounded by that call's rate |
| `coinsRespent` excuses a candidate after a cancel and a withdrawal (7260a28, seed 382839) | **Right, but weakened narrowly; tightened below.** The protocol lets a candidate die by any input, and the old judge was known to miss that. The excuse needs a settlement's candidate that never confirmed, a phone that showed a splice-in in it and cancelled, and that phone's withdrawal 3 deep by the time of the answer. But the withdrawal need not spend any coin of the candidate, so a wrong drop in that sequence passes. For the same reason the seed's cause is inferred, not seen. It should require an input that the phone had reserved for that splice-in |

### The last two, tightened

`enterBumps` now charges a share only for the peer's locked request, in a candidate that replaces another on the same funding, and
only up to 600 weight units at the rate of one call, which is then used up. An answered call must have that candidate in its answer. An
unanswered one counts until 10 s after the next calm, since a fault can hold it up; that much slack remains. In seed 90 the
call at 126.6 s answered with the candidate and the one that it replaced, and 600 sat is exactly the bound at its 4 sat/vB.

`coinsRespent` now needs the withdrawal to spend a coin that was confirmed when the candidate was first seen signed, and that covers the
splice-in and its fee. A repeated answer to an earlier withdrawal no longer counts. This is less than the review asked for: the driver
reads no wallet under load, so no record says which coin was reserved. A wrong drop still passes if the withdrawal took another such
coin, and a death by one of several small coins would be reported wrongly.

The record of seed 382839 **shows** that `phone24` had a splice-in of 28,411 sat, with a fee of 478, in the candidate, and cancelled it
at 109.9 s. Its withdrawal at 113.5 s spent one coin, of 378,806 sat, which had confirmed at height 157; the candidate was seen signed by
161. The withdrawal confirmed at 164, and the candidate was first shown dead at 119.2 s, by 166. It **does not show** that this coin was
an input of the candidate. It has no wallet read between 3 s and 147 s, and the phone held at least six other coins that would have
done. The cause is still inferred, from the timing.

`check/judge/allowances_test.go` has eight hand-built forgeries, five of bumps and three of coins. The old functions let all eight through,
and the new ones none. The eight records of the last check still pass; no seed was run again.

**Review of 5083634, by reading only: both are much tighter, but neither is as strict as the record allows, and some slack was unstated.** An unanswered bump keeps its window even if no fault was in force, and is used up only when charged, so one that made an earlier splice's candidate can excuse a later share in that round. `replacesAnother` does not check which candidate came first.
`coinsRespent` accepts a coin 1 deep at the signing, though a spendable one is 3 deep. "An earlier withdrawal" means only one from before the splice-in was shown in the candidate: one answered between that and the cancel still counts if repeated afterwards.
The main gap, that the coin itself is unknown, is stated truthfully. It is the driver's, since `GetWallet` gives `reserved_by`. None of these is fixed yet.

**`coinsRespent` now has both small fixes that the review prescribed.** The coin must be 3 deep at the signing, and no withdrawal answered before the cancel counts. Each has a hand-built forgery, the honest case's coin moved from 1 deep to 3, and the twelve saved records of the last two checks still pass. Nobody else has read this change. The slack in `enterBumps`, and the unknown coin, remain.

## After the speed round

This covers e81f02d to a22e9ba. The runs were on 32 AMD EPYC cores without AVX-512 IFMA, so **none exercised the vector curve**. Each was made once.

| Run | Commit | Result |
| --- | --- | --- |
| `CI=true bash .ci/run` | 4d181bc | **Failed** in `TestChildThatDiesFailsTheRunByName`, and so stopped before the race step. Lint, vet and the other 52 packages passed |
| `go test -race ./...` | a22e9ba | **Failed** in the same test alone. No race was reported |
| `go run ./check`, four side by side | 4d181bc | Seeds 887667725, 112380253, 840861256 and 608944494 held every promise. Longest pause 1.59 s, slowest convergence 3.02 s |
| `go run ./check -phones 30 -rate 400` | a22e9ba | Seed 14434781 held every promise, over 394,611 calls. Longest pause 1.59 s, slowest convergence 3.52 s |
| `go test ./internal/lab/bench -run Workloads -all` | 4d181bc | All five passed |
| `splicelab sim --seed 466300001`, for 110 s | 4d181bc | 2,324 seeds passed, and none failed |

| Change | Verdict |
| --- | --- |
| `checkSnapshot` skips a candidate with no commitment, if it is neither signed nor broadcast | **Right, but it takes the end's word.** Check 3 asks only for candidates that could confirm. `Signed` is set with the end's own signature on the funding input, at the hub too, and without that none can. But an end that lost both the flag and the commitment now passes until the broadcast. For a member the record has `StepInputSig`, which should also end the excuse. No forgery pins either condition alone |
| `TestChildThatDiesFailsTheRunByName` kills every process of peers, not the first (02d2df0) | **Wrong.** It still expects `peers-0`, and the lab names whichever it sees end first: `peers-5` and `peers-2` above. It should kill one process and require that name |
| The simulator's hub holds payments for 0, 10 or 20 s, and up to half of the payments ask for short onions | **As strict.** No limit or assertion changed, and the tripwire and transcript know the new message. A seed no longer replays its earlier history |
| The replica's storm spoils no second disk until the first knows the newest set of machines | **As strict.** It is the documented assumption, and changes nothing while no replica moves |
| `FuzzPacketBody` skips a packet that ends in a later set of machines | **Justified, but a little wide.** It also skips the three kinds that carry no such stamp |
| The mesh hears a machine numbered past the founders | **Justified.** Machines can be added. The secret, the cluster's size and the upper bound are still tested |
| `TestShortLivedKeysNeverReachPebble` marks its keys as created | **Narrower, as the store is.** Only `Create` has that saving now. No answer depends on it |
| `TestInitWritesNothingAfterAMistake` uses an address without a port | **Justified.** `0.0.0.0:3` became valid, since `init` now writes a certificate for it. The error must still name `api.listen` |

Nothing in `check/` or `workloads/` changed, and no other fault test's limits, timing, workload or seed. So the outside check does not hold the node to these new promises:

| Promise | What the outside check does |
| --- | --- |
| Adding, draining and replacing machines, moving replicas and leaders, a rebuild after 10 minutes, `cluster status --wait` | It keeps three fixed machines, so no replica moves |
| A clean stop hands over within 3 s, and a leader is elected in about a second | It sends SIGTERM and SIGKILL, but times neither |
| Two old disks wait for the operator | It spoils one at a time |
| A payment waits 20 s for its payee, survives a failover and raises a wake event; the limits of 64 and 16,384 | Holding is on, so outcomes and books are judged. A held payment that failed early would pass |
| Shedding and throttling; splices and payments under way are never shed | It does not overload the hub: 9 attempts were `busy` at 400 payments a second |
| A signature lingers at most 1.5 s; when short onions are used | Only their effect on outcomes, books and convergence is judged |
| Token scopes and rates, TLS, the bounds on handshakes, the order of admission | Nothing |

Both faults were then mended as the review proposed, without a further review. The test runs one process of peers. The audit's excuse
also ends once the member's input signatures have passed on the wire; it has no forgery of its own yet. The review also found that the
stored format had changed under its old version number, which is now 2.

## The lab's fault player

02d2df0 rewrote it for many hosts. It was read here against its parent and the workload format, by a model that wrote neither. No run was made for this.

| Part | Verdict |
| --- | --- |
| Kills, wipes, rollbacks, freezes, partitions and slow disks | **As strict.** The cut, the image and the conditions are the same code, now on the machine's own host. The drain cannot end while a machine has a fault to play |
| The choice of a machine, and the wait for a step | **As strict.** The same draw, quorum and 20 s |
| `target = "settler"` | **Slightly weaker.** The machines were asked at that moment; now their last pulse is used. A machine pulses when that changes, so only a change of leader within the board's delay misses. No result says whether the settler was hit |
| A fault's time | **As strict for convergence, slightly weaker as a fault.** It counts from the cue, so the board's delay comes off its length. Nothing fails a run in which one struck late |
| The recount after a blackout | **As strict.** The doors stay shut until the hub and every host of peers have been read. One that is never finished is left out of the audit, but holds up the drain, which fails the run |
| `drop` | **As strict.** The share is now rounded for each host |
| `--outside`, which is new | **Can excuse too much.** Any silence of over 1 s, of a host or between hosts, opens a window in which latency and pauses are not judged. A host that its own hub starves would excuse itself. Nothing compares these with the faults that were really done, so whoever quotes such a run must compare its `outages`. A blackout from outside gets no recount |

## The last round

Every change to an existing test since 9f75ae4, by reading. Those not listed only add cases or follow a renamed type.

| Change | Verdict |
| --- | --- |
| btcd's faucet pays 10 sat/vB, and the penalty is counted exactly (c9980ca) | **Stricter.** The old bound is kept. The gain must now match to the satoshi, each claim must pay the market's rate, and the dear market that made it fail has a test of its own |
| A rollback of every disk goes back to the format (efb0fd8) | **Justified, and narrower.** No workload file can ask for it, and the three findings required are the same. The test now shows the audit only a hub that has forgotten everything, which is all that it was seen to show before |
| That test's settlement is never mined | **Justified.** A final candidate may be forgotten, so the finding that it requires was not always due |
| `FuzzPacketBody` tries the three kinds without a stamp; the audit's excuse has forgeries | **Stricter.** These close two gaps above |
| In `TestCrossingDialsSettleOnOneLink` a second dial hangs (45d7cdd) | **As strict in what it requires, and narrower.** The winner must still dial once, and both must settle on its link. A loser's retry that meets that link is no longer played here, even by chance |
| `TestEveryMethodNeedsTheToken` skips streams | **Slightly weaker.** `TestStreamsAreGuarded` tries one wrong token on one of the two, where this tried six headers on every method. The outside check now tries a wrong and an invoice token on the export |
| `TestBadFieldsAreNamed` sends keys | **Justified, and stricter.** Keys became required, and each method has a case without one |
| The phones are not told of new machines in `TestPaymentsFlowWhileTheMachinesChange` | **Stricter.** They must learn the addresses, store them, and outlive the last founder |
| A workload in UTF-16 is read, not refused | **Justified.** It must read the same as the plain file |
| The outside check sets `settlement.deadline_blocks = 0` (60a60ac) | **Justified, but it left the default unchecked; restored.** Its workload needs cheap settlements to wait. Even seeds now keep the default, and `books` accounts for children |
| The outside check takes `unknown` and `reversed` for undecided | **Stricter.** Neither may be in the final reads |
| The outside check reads a list to its last page | **As strict.** The call spans all its pages, and fails if one does |

The outside check's own judge changed in two places that nobody else has read.

| Change | Why |
| --- | --- |
| `replacesAnother` needs the other candidate to be the older | Stricter. It closes slack that is noted above, and has a forgery |
| A dropped draft is excused by a member that its settlement lists as left out, in place of the rule of a cancel and a withdrawal (seed 912521789) | The old judge knew a draft's members only from views of it, and this one had left 15 ms after it was called to commit. Its close was 3 deep at the block at which the others dropped the draft. **Stricter** in that no coin excuses a released transaction, and that the settlement must name the member. **Looser** in that its splice-in need not be cancelled or seen in the draft, that an open or another channel's splice-in counts as a spend, and that the coin's size is not checked, since a splice-in may take several. Each of those would have failed a sound run. Eleven hand-built forgeries pin it |

## A second review of the last round

This covers what the section above does not, and its author's own changes. It was made by reading, by a model that wrote none of them.

| Change | Verdict |
| --- | --- |
| The simulator lets a payment that was answered `unknown` end in any status but pending (13d0767) | **As strict.** `unknown` needs a forced close of a sound payer's channel, and the count of coins still judges it. The new status allowed more, so it is **tightened**: over one channel, `failed` beside a `paid` invoice now fails the run even after a forced close |
| The simulator counts a `reversed` invoice as received | **Stricter in the main, with a gap; tightened.** A payee that stayed is now owed each claim above 3,000 sat. But a smaller reversal passed with no close at all. It now needs a forced close, and must be of the whole amount |
| The audit and the outside check take both statuses for undecided | **Stricter** |
| `TestHazard50DeadlinesRunWhileThePeerIsSilent` closes at 18 and 21 blocks, not 10 and 13 (83bc53b) | **As strict.** It follows the new rule, and still pins the block before as open. Two new cases pin the 2 blocks of grace |
| An old phone's payment must be `unknown` | **Stricter.** The message is still required |
| The page's test is split into one machine with counts and three without (0802770) | **Justified, and weaker; tightened in part.** Counts are exact only while no leader changes. The pauses went from exactly 1 to any number, since a busy host can repeat an attempt; the page must now show the number that the metrics do. No test adds up counts from several machines, though the second needs an answer from each |
| The walk-through's test accepts any locked txid (52f4789) | **Justified, and weaker; tightened.** The replacement is listed before it is broadcast, so either may be mined. The txid must now be one that the settlement listed. The exact balance is new, and stricter |
| That test repeats a command that exits with 75 (adda599) | **Justified.** The manual says to. Any other failure stops it |
| The sleeping phone's test reads events, not the log (52f4789) | **Stricter.** It checks the hash and the amount too |
| The faucet's rate and the exact penalty (c9980ca); the rollback of every disk (efb0fd8) | The verdicts above stand |
| `replacesAnother` needs the other candidate to be the older | **Stricter** |
| A draft may die by a member that left it (ff897a7) | **Justified: stricter for a released transaction, and looser for a draft.** The first no longer has the excuse of a coin. The second needs neither a cancel nor a coin of the splice's size, since several small ones can pay for it, and the forgery of a small coin went with that. A wrong drop still passes if any member that was left out had a splice-in waiting and has spent any older coin, even one that left before that draft. The record cannot say more, and the simulator judges the same promise with the coins in view |

Reading the node's changes found one fault: `CancelInvoice` succeeded on a reversed invoice, which told its caller that nobody had paid.

## The last changes

These are the rest, up to 52355af, read by the model that made the first review of this round.

| Change | Verdict |
| --- | --- |
| `TestEveryMachineIsReplacedAndTheFirstReturnsEmpty` brings the founder back at once (6bbf563) | **Justified, but the promise is narrower.** Both readings are still made. The old test was right to fail: a founder that returns empty after 10 s, with no other founder running, waits for ever. It holds nothing and answers nothing wrong, and the manual now says so. The test still has to restart it within those 10 s, so a very slow host could fail it |
| Tests of whole nodes hold their ports (2a7f63b) | **As strict** |
| The curve's tests lose the lone `ECDH` (c12e806) | **Justified.** The function is gone. The batch's is still compared with btcec, and tried off the curve |
| `silent-machine.toml` has four times the peers and 3.5 times the load (fe147be) | **Stricter.** Its faults and limits are the same |

One change to the outside check's rig is by that model itself, and **nobody else has read it.** A cut no longer takes the chain from a machine that is
not yet answering, since the manual has such a machine stop (seed 589300587). The rest of the cut stands, and no limit, timing or draw changed.

## A third review

By the lead, who wrote none of them.

| Change | Verdict |
| --- | --- |
| `TestEveryMachineIsReplacedAndTheFirstReturnsEmpty` brings the drained founder back at once (6bbf563) | **Justified, with the same assertions.** It had relied, unknowingly, on returning within 10 s. A drained machine that comes later is never dialled, holds nothing and answers nothing. That case has no test |
| The simulator's rules for reversals, the page's pause count and the walk-through's txid (dc30483) | **Stricter.** Each only adds a condition |
| A cut spares the chain of a machine that does not answer yet (63e6860) | **Justified.** A machine stops by design if its chain is silent at start-up, so the run had no way to pass. Its other links are still cut, and a machine that answers loses its chain as before |
