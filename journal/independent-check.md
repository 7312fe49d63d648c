# Checking the node from outside

## The problem

The lab's audit and the simulator link the node's code and read its records. They share its idea of what a balance or a lock is, and
they skip the API, the settings and real signals. A promise is made to a client, so something has to check it from there.
`check/` was written from the brief, the manual and the proto files, without reading the node or the audit. The node's code was
opened afterwards, to diagnose failures and to break it on purpose.

## Choices

**Record first, judge later.** Timing does not replay from a seed, so the record is the evidence, and `-judge` reads it again. That
also lets the tests forge 33 records from one real run, and it paid off when the judge itself was wrong (below).

**Monotonic facts instead of a linearizability search.** Everything that the API shows only moves forward: an invoice, a
commitment number, a funding. So one sort by time finds any answer that is behind an earlier one. A general checker would
have needed a model of each retry and unanswered call, and was not tried.

**Clients that walk away.** A client that always retries hides a refusal that moved money, since the retry succeeds anyway. Three in ten
give up at a retryable refusal, but only if none of their calls went unanswered, so that the refusal can be held to.

**Rounds with calms.** With faults all the way through, the next restart repairs a stuck channel before 60 s are up, and it is never seen.
Both faults below are of that kind: they last until something else happens.

**Cutting one phone.** The hub redirects every phone to the same addresses, so a proxy per phone is bypassed on the first
redirect. The proxies look up who owns the caller's socket in `/proc`, and only while a cut is in force.

**A disk fault that can do harm.** Wiping a follower of a healthy cluster proves little. The hard case cuts one machine off, lets the other
two commit, wipes or rolls back one of those and keeps the other down, so that the two that lack the records are a majority.

## Does it catch anything?

The first run passed, which proved nothing. Three copies of the node were then built with one line changed, and each got one round of 35 s
with seed 1:

| Change | Breaches |
| --- | --- |
| The gate lets effects out before they are committed | `majority` 3, `never-back` 2, `no-close-unasked` 20, `converges` 22, `keeps-running` 1 |
| A restarted replica stops waiting for the others after 10 ticks | `never-back` 31, `no-close-unasked` 13, `pending` 1, `keeps-running` 2 |
| Two confirmations instead of three | `pending` 57 |

## Where the judge was wrong

Five of the first eight runs failed to converge, each with one end `closing` and the other `open`. A close had been asked for while
a splice waited below the market's rate, and BOLT 2 forbids `shutdown` until it locks. Candidates and commitment numbers agreed, which is
the promise. The judge now compares a closing end that has candidates in full, as it does an open one; before, it did not compare two
closing ends at all. Judged again, all five records converged in time.

The hub gained its anchor reserve between two runs, and the judge called it coins that never came back. It now allows coins of that
name, up to the sum that the balance shows.

I expected a force close under a waiting splice to spend the old funding. It never has: the node puts its commitment on the newest candidate
first, and that confirms. The old funding's commitment is therefore not tested here.

## What it found in the node

Of the next 20 runs, 12 passed and 8 failed, on two faults. None lost or contradicted a confirmed answer.

1. **A close that waits for a splice refused every incoming payment as `busy`** (seeds 4, 41, 60, 61, 80). The other end cannot know of the
   close, and showed an open, idle channel. Its clients were told "too many payments in flight" for as long as the splice stayed unconfirmed.
2. **An abandoned open left a phantom channel** (seeds 51, 60, 70, 90). The hub's shard lost its leader after the phone had signed, and the
   funding was never published. The phone went `force_closing` unasked, and showed the 500,000 sat push as on its way back until the run
   was stopped. In two of the runs its reason was "the peer's state is older than ours", which looked at first like a lost record.

The host's load was between 28 and 355 on 32 cores. The longest pause seen in any run was 1.63 s. Convergence took at most 7.6 s, except
that one record reads 48.7 s. There the driver had seen both ends agree after 4.7 s and begun the next round at once, and the judge found
no pair of listings from that moment. Each calm now lasts a second longer.

## The override's test

`TestOverruledMachineStopsAndSaysWhy` had failed, and its set-up was changed. It lets the old leader's last effects out for 100 ms before the
model forgets them. Without that wait it fails on the model's own bookkeeping in 40 of 40 runs, and with the check in the replica
switched off it fails as it should. So the change is fair. But the test has one seed and one history, and the replica did not do what the name
says in others (20 seeds, with and without a restart of the overruled machine):

| Before the override | Outcome |
| --- | --- |
| As in the test, or with a new history long enough for a snapshot | The overruled machine stops: 80 of 80 |
| The new history is shorter than the lost one | It stops if it stayed up (40 of 40). If it was restarted, it is overwritten without a word (40 of 40) |
| It had been through one election that the survivor missed | It never stops. In 20 of 40 it went on to lead with a mix of both histories; in the rest the model stopped at two leaders in one term |
| Two such elections | It never stops. In 33 of 40 one or both survivors stop instead, and are told to move their data aside |

## After the fixes

The eight failing seeds ran again on a tree with fixes for both faults, at a host load of 104 to 462. Neither fault came back, and four runs passed.

| Seeds | Breach | Whose |
| --- | --- | --- |
| 51, 70, 90 | The phone with the old disk did not get a second channel's balance | The driver's. That channel had not changed since the backup, so it rightly stayed open, and nobody closed it. The driver now does |
| 61 | A signed candidate was dropped before its settlement ended | The judge's. Another member's funding had been spent 3 deep by another transaction, which is a death. The judge now follows those fundings |
| 51 | An open that failed was listed once as `closed`, with no funding, and was gone from the next listing | The node's. No money is involved |

## Forgeries that got through

On another machine two forged records passed: a doubled amount and a false preimage. The background reader goes on during the final
reads, so a few payments are read twice, and the judge believed the last answer alone. A forgery changed the first call that suited
it, which was seldom one of those.

Each forgery of one call can now be aimed at any call that suits it. Four of them, tried on every such call of one record, got
past the old judge 8 times: the two above, and a payment left pending. The judge now holds every answer to the amount, fee and
preimage, and every final read to the outcome. Trying all forgeries in that way found one more gap: calls made during the force
closes were not judged for refusals or error codes. After that none got through, on every call of five short records and on ten calls each
of four long ones (over 17,000 forgeries). The test takes the first, the middle and the last call.

## Money that seemed lost

One run, whose record was not kept, left the hub 917,268 sat short after the force closes, and a phone with two channels 408,247. I
considered unfinished sweeps (the driver waits for them), fees (far too small), and a second channel that was never closed. The sum
is the size of a second channel, and the build was from before the driver closed the old disk's. With the old disk forced onto a phone
with two channels, 2 of 3 runs failed in the same way without that close, and 0 of 3 with it. The channel was still open at both
ends, with the money in it. A phone restored from its seed could leave the same trace, and that would be the node's fault; with two
channels it recovered both in 7 of 7 records. The judge now names any channel that outlives the force closes.

## The last check

Commit 3309826, built from a clean export, at a host load of 19 to 126 on 32 cores. The longest pause was 1.62 s, and the slowest convergence 4.94 s.

| Seeds | Run | Outcome |
| --- | --- | --- |
| 51, 70; fresh 77308, 104341, 628118, 822952 | 12 phones, 4 rounds, 40 payments/s | Every promise held |
| 90 | 30 phones, 3 rounds, 100 payments/s (its first rate was not recorded) | Failed `books` |
| Fresh 382839 | 30 phones, 3 rounds, 400 payments/s | Failed `signed-kept` |

Both failures were the judge's. Neither seed was run again; the same records pass the corrected judge, as do the other six.

- **Seed 90.** The hub's client asked to bump its own splice. The call took 3 s, in which that one locked and the phone began another, so the
  hub bumped the phone's and paid 600 of its 724 sat, as the side that starts a replacement does. The judge knew fees only from
  requests. It now charges that end what its candidate shows, and the sum must still match the chain. With 599, or
  without the call, the record fails.
- **Seed 382839.** A phone cancelled its splice-in after the others had signed the draft, and then made a withdrawal. The others marked that
  candidate dead as the withdrawal became 3 deep, and kept the one that lacked only this phone. Its funding was still unspent, so the conflict
  was its coin; I could not recover the draft to see that directly. The judge now allows this one sequence. Without the withdrawal
  or the cancellation, the record fails.

The node changed after that commit, so four more fresh seeds ran on 3b31024, at a load of 29 to 105: 128786 and 159991 with 12 phones,
and 119623 and 590334 with 30 at 100 payments/s. Every promise held, under the judge as it was and as corrected. `go test ./check` passed on
7260a28, on 2 cores and with `-race` on 4.

## On separate hosts

The check had one process that reached every other by signal and by `/proc`. On several hosts it could not, and no host may take
commands over the network.

| Option | Why, or why not |
| --- | --- |
| Plain `spliced run` on each host, and every fault from outside | The least code, but the project would hold no way to repeat it, and a wipe would not know whether the last one had caught up |
| Every proxy on the clients' host | Cuts stay exact, but the mesh would pass through that host, and a real partition between two machines would cut nothing |
| **One timetable, from the seed** | Chosen. Each host runs the same fault functions, which do nothing to another host's process. Proxies are on the caller's host |

Three things followed. A machine is cut off only while every host's proxies agree, so each logs its part and the judge takes the
overlap, less 0.1 s at each end. A host that comes back from a power cut starts its processes at the next turn, or it could be
outside a cut that the others logged. And a host spoils its disk only if every machine has just said that it is whole; otherwise it
only restarts.

I first relayed the APIs in plain text. `cluster add` refuses that off loopback, as it should, so they now use the node's own TLS.

### A cut that lasted 50 s

The first run with an added machine (seed 561514749) failed: nobody could link to the newcomer for 78 s, and three channels were
force-closed over expired HTLCs. I suspected a lost wake-up in the node's poller. It was the rig. To find who owns a connection it read
`/proc/net/tcp`, and at a host load of 290 to 400 the gaps in its own log of faults show that taking 35 to 50 s. The cut was in force meanwhile, and
every new connection to a shared address waited for a read of its own. The small run in CI had the same weakness. It now asks the kernel
for the one socket.

### What was added to the judge

Events, the export, held payments, machines and tokens. The first two compare a second account of the same money with the final reads, which
`books` has already held to the chain. Held payments get a step of their own after the load, since under load `peer_offline` may as well mean the
payer's link. The small run leaves out that step and the change of machines: each would add time and a deadline that a busy host could miss, so
their forgeries are built by hand.

### Runs on one host

Each had four rounds, 12 phones and 40 payments a second, or with *large* 24 phones and 150. The host's load was 13 to 400, on 6 to 24 cores.

| Seed | Commit | Outcome |
| --- | --- | --- |
| 561514749 | 0802770, with the check unfinished | **Failed:** the rig's long cut, above |
| 23999249, in namespaces | The same | **Did not start:** a phone began before the chain. Hosts now wait for it |
| 221601805, in namespaces, two rounds | The same | **Failed:** the plain-text relay, above |
| 108568; 993917036, in namespaces, two rounds | 60a60ac, with the check unfinished | Held |
| 577124965 | db3432d | Held |
| 912521789 | e14a64f | **Failed `signed-kept`:** the judge's. The same record passes the [corrected one](test-changes.md#the-last-changes-of-the-round-of-fixes) |
| 92470295, in namespaces, with hosts killed and cut off | e14a64f | Held |
| 505877159 | ff897a7 | Held |
| 228603734 | fe147be | Held |
| 861509563, large | 4f6081f | **Failed `export`: the node's** |
| 638880462 | 3930561 | Held |
| 965505373; 909180105, large | 32d35a7 | Held |

The small run passed all 11 times, once under the race detector.

**The export booked a close under the wrong channel.** Two of the hub's closes paid one address, since its wallet repeats them once 20 are unpaid,
and the export knew a close's transactions by that address. One channel's whole 595,735 sat showed as a fee, and the other had as much from nowhere. The
two cancelled, so the node's own reconciliation said 0, and so did the judge's sums of each column. Only the miners' total differed. It was mended in 28cbd21.

### Runs on separate machines

Each had six virtual machines of 2 or 3 AMD EPYC cores with AVX-512 IFMA, and four rounds of 90 s. Besides its own timetable, each got the same faults from outside: 4 power
cuts of one hub host, 4 of all of them within 2 s, 4 of the phones' host, and 8 partitions, two of them one-way. A power cut lost what was not flushed. Seven ran side by side.

| Seeds | Commit | Outcome |
| --- | --- | --- |
| 567264640, 151259102, 535575464; large 574219461, 193836122 | 4a146a4 | Held |
| 589300587 | 4a146a4 | **Failed:** the rig's. A machine back from a power cut was cut from the chain as it started, and stopped as the manual says. The other two then rightly waited for it |
| 807858929, with the log's flush taken out of the node | 4a146a4 | **Failed, as it should:** `never-back` 34 times, at the first power cut of the phones |
| 589300587 again, 23173138, 970132651, 36058934; large 396762503, 398897276, 210877783 | 52355af | Held, with two hub disks held to 500 operations a second, and 30 to 50 ms and 0.3% loss on what the phones sent |

The twelve that held had 4.6 million calls, 218,000 payments, 5,690 locked splices and 24 drains. The longest pause seen was 1.75 s, and the slowest convergence 4.2 s.
My first fix for 589300587 was to the wrong fault. The right one reached the hosts 25 s into the second set, and each took it up at its first power cut. In that set I also
took the phones' delay off during the last sweeps, which read every node in turn and were near the rig's 5 minutes.

### How flaky is the small run?

It was run 63 times on 52355af, each followed by its forgeries. Alone on 2 cores it passed 21 of 21. Three at once passed 21 of 21 on 3 cores, and **20 of 21** on 2.

In the one that failed, the load was 45 and the hub took 22 s to be ready after the blackout. With the faults before it, that brought an HTLC to the 18 blocks at which a node now closes to
claim, so the hub force-closed, as documented. Blocks come every 2 s however slow the host is, so a slow enough host breaks the assumption that a node runs before its HTLCs expire.
No limit was changed for it. The run also showed `SettleInvoice` succeeding for a held payment of 1,997 sat on a channel that was already being force-closed. The invoice was
later reversed, probably because it was not worth claiming. That is within the manual, but a refusal would have been better.

## After the channel, the log and the scheduler were rebuilt

The check had not changed since c30e0fd, and no rule of it had to be loosened. It gained one fault and three rules (38cef54). Its disk faults had always
brought the absent machine back, so the new restart rule never had to decide anything. Now one stays dead or frozen while the others restart four times.
At the end the hub must hold no request, no money may be queued, and no balance may be `incomplete`. Each of those has a forgery.

### The check's runs

Each ran on one virtual machine of 8 cores, three or four side by side, mostly at a load of 20 to 60. *Large* is 24 phones and 150 payments a second.
A log is overwritten only from its third segment on, which a short run never reaches, so one build had segments of 192 KiB. The machines that we looked at went through over 400.

| Commit | Seeds | Outcome |
| --- | --- | --- |
| a1d42f8, with the old check | 833911335, 898160152, 703233243, 860454098, 581358247; large 335846954, 199915188 | Held |
| 564f948, with 38cef54 | 441500965, 857745307, 897837342, 572899552, 344281196, 654399368; large 997063717 | Held |
| 0245023, with 38cef54 to 9d4c388 | 478066299, 381119181, 536418416, 206712778 | Held |
| The same, with small segments | 855419410, 616103486; large 306919514 | Held |
| 16501c5 | 501523338, 108595968, 485876678, 406433621, 873452873, 159076069 | Held |
| 16501c5 | Large 246872395, at a load of up to 110 | **Failed `keys`: the node's** |
| With that mended; one round only | 872533886, 980328905, 844037999 | Held |

The longest pause seen was 1.62 s, and the slowest convergence 4.48 s.

**A repeated splice request was `not_found`.** The first call was accepted, and the channel then closed before the repeat was answered. The shard looked for the channel before it looked at
the key, as it did in c30e0fd. No money moved, since this request had failed with the close. But one that had locked would get the same answer, which says that nothing was spliced. The shard now looks for the
key first (`TestARepeatedSpliceRequestOutlivesItsChannel`). A repeated `CancelSplice` on a closed channel is still `not_found`. No run of four rounds has been made since.

### The lab's runs

All had `--force-close 8`, but for `silent-machine`, and the seeds of their files. Those of `../shared` ran at scale 0.1, `gray` with four machines on four cores.
Balances were exact in every run, the failed ones too.

| Commit | Passed | Failed |
| --- | --- | --- |
| a1d42f8 | `blackouts`, `machines`, `survivors`, `reorgs`, `quick`, `pocketed`, `gray`; shared `slow-disk` | `members` and shared `restart-storm`: a force-close did not finish. Shared `gray`: latency |
| bbbc2ca, with 2d2bf12 and a line that prints heights | `members` four times, `quick`; shared `restart-storm` | |
| The same, with 9d4c388 | `members`, `quick` | |
| 0245023, with 38cef54 to 9d4c388; ours two or three side by side | `blackouts`, `machines`, `survivors`, `members`, `reorgs`, `quick`, `pocketed` | `gray` and shared `gray`: latency |
| The same, with small segments | `blackouts`, `machines`, `survivors`, `pocketed` | `gray`: latency |
| 16501c5, each alone; shared `gray` was not run | All eight of ours; shared `slow-disk` and `restart-storm`; `speed/silent-machine` on 5 cores, with a clear p99 of 782 ms | |

### A force-close that did not finish

The two failures took 28 s over their closes, and the runs that passed 44 s or more. We first suspected a lost sweep. There were two other faults.

**The node read 50 blocks a second.** A group takes one block a step. Sixteen of them catching up look like steady light traffic, so the worker
[rested 20 ms](quiet-hub.md) between turns, and 2,016 blocks took 44 s, in which the hub takes no payment. A group that is behind is now hurried (9d4c388).
The same closes took 14 to 26 s. What is left is probably the ordinary rest between busy turns; several blocks a step would remove it, and was not tried.

**The lab waited only for the wallet.** Its machine sometimes escaped that rest, and the lab then spent its last rounds while the shards were still reading.
We printed the heights: in two of six runs without the node's fix, the slowest shard was near 1,075 when the wallet had reached about 2,240. The lab now waits for the shards too, within the
same rounds and the same time (2d2bf12). Both of those runs then passed, with every coin counted.

### Still open: a slow machine keeps its leads

`gray` gives a hub 10 s to get away from a machine whose processor or link is slow. Only a hung disk or blindness makes a machine unfit, so nothing moves.

| Run | p99 in ms: clear | Splicing | Paused | Hit by the freeze |
| --- | --- | --- | --- | --- |
| Limit | 1,000 | 1,000 | 6,000 | 2,000 |
| Shared `gray`, a1d42f8 | **1,076** | **3,816** | 11,074, not judged | **2,400** |
| Shared `gray`, 0245023 | **1,151** | **10,727** | **18,278** | **2,016** |
| Our `gray`, alone | 980, 982 | | | |
| Our `gray`, beside other runs on its cores | **1,013, 1,023** | | | |

In our `gray` nearly all the late payments fall in the slow link's last 5 s, so its passes have no slack. In the shared one about a tenth are late throughout the slow link, and up to 40% while a machine with a tenth of one core
takes part in a settlement. The freeze's miss is separate, and we did not trace it.

The machines' reports could echo a time, and one that is far from all the others, while they are near each other, could say that it is unfit. We did not build that. A machine at
a distant site would be unfit for good, an overloaded one looks like one with a slow processor, and two machines may lack the connections for a third's peers. Each needs a decision and a
measurement. It is a [known limit](../docs/risks.md) meanwhile.

### The new promises that the check cannot see

| Promise | Seen instead by |
| --- | --- |
| No HTLC is both collected and taken back; payer and payee agree after a close; a phone with no coin can leave | The simulator |
| A blind node takes no HTLC, gives up its leads, or falls back; a node hears its peer after a gap | The simulator; for the leads, the lab's `gray` |
| A hung disk costs its machine its leads | The lab's `gray` and `survivors` |
| Wakes for HTLCs and settlements; nothing is signed to a suspended phone | The lab's `pocketed`, and the simulator |
| Crossing payments on a drained channel come to rest | The simulator |
| An accepted splice keeps its money; the default fee limit | Their own tests |
| A hub recovers from its seed; a peer's backup finds a node's own close | Their own tests |
| A directory that lacks a part is refused; an upgrade loses nothing | Their own tests |
| The quotas of tokens and connections; addresses and binary requests that are refused; fresh nonces | Their own tests |
| An overwritten log survives a power cut | The lab's `blackouts` with small segments. SIGKILL loses no write, and no run this time was on separate hosts |

At e1fc56f, after the fix to repeated splice requests, eight runs of four rounds held every promise: seeds 910001, 910002, 910011, 910012, 910021, 910022, 910031 and 910032,
two on each host. Two small changes to the node followed (6460b29 and 6a3779b).
