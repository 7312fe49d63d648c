# The last independent record of 0.6.0

A model that wrote none of the code ran the real programs under load and faults, on fresh seeds, and judged what their clients saw. Everything ran on four cores of a host whose load was between 40 and 425.
Its recorder and judge share no code with the project, and are not in this repository. Each node's directory was copied before its first start, as to its host.

No run lost money or gave a wrong status. One lost the history of forwards (trecord-1, fixed), and one run of the outside check failed on a wake that was raised three times (trecord-2).

## What is promised, and what judged it

| Promise | Judged by |
| --- | --- |
| A splice counts at 3 confirmations, a signed one is kept, both ends converge, and a pause lasts at most 2 s | The outside check, and in part the recorder |
| Each side can close for its balance, and all money is accounted for on chain | Both |
| A payment has one outcome, keeps its fee limit, and is made once for its key. A refusal moves no money | Both |
| Nothing confirmed is lost or contradicted, also with an old or empty disk. A machine that is cut off answers nothing | Both, and the scene of elections |
| Events come exactly once, webhooks at least once, and tokens keep their limits | Both |
| The export has every movement, and reconciles | Both. Only the recorder exports under load |
| Disks can be replaced in turn, and machines drained, with the history of forwards and of penalties kept | The scenes of disks and drains, and the recorder |
| A restore from a sealed state in the vault is as a restart | The recorder, whose judge is not told that the device has changed |
| After a vault's rollback one phone has the wallet, with its money and all that was confirmed since | The scene of rollbacks |
| A tower punishes for a phone that is off | The scene of the tower |

Nothing here judged flushes before signatures, power cuts, offers, upgrades, a vault on PostgreSQL, a tower's claims, dishonest vaults or any speed.

## The runs

| Run | Commit | Seed | Size | Result |
| --- | --- | --- | --- | --- |
| `go run ./check` | 08fd08e5 | 689258054 | 169,291 calls, 10,076 payments | Held |
| The same with `-zones` | 08fd08e5 | 469504280 | 203,258 calls, 11,412 payments | Held |
| `go run ./check` | 682bc67a | 872826532 | 168,105 calls, 6,675 payments | **Failed** on trecord-2, and nothing else |
| The recorder: faults of hubs and phones, and moves | 08fd08e5 | 1421240871 | 3,999 calls, 510 payments | Held |
| The same, with short faults of leaders, faults of the vault and tower, and new devices | 08fd08e5 | 2313904661 | 5,112 calls, 594 payments | Held |
| | 3fd9d1bf | 1374000340 | 3,591 calls, 332 payments | Failed on a wrong rule, below |
| | 682bc67a | 3685601169 | 3,410 calls, 317 payments | The same |
| | 682bc67a | 2139960991 | 4,439 calls, 454 payments | Held |
| The recorder with 12 new disks and 12 new devices, ending in force-closes | 08fd08e5 | 1426153720 | 8,661 calls, 968 payments | Held. The closes booked five losses, each under 1,000 sat |
| Elections, on three replicas | 08fd08e5 | 4122680833 | 6,161 invoices, 144 terms | Held |
| | 682bc67a | 2743728223 | 3,327 invoices, 80 terms | Held |
| Elections, on five replicas | 08fd08e5 | 1735985317 | 8,323 invoices, 174 terms | Held |
| Rollbacks of a vault | 08fd08e5, 3fd9d1bf, 682bc67a | 2632617492, 2621270531, 2259893568, 2851127236 | 48 wallets | Held |
| Every disk in turn, and then a cheat from before that | 08fd08e5, 682bc67a | 3774583289, 1788194339 | 10,575 forwards | Held |
| The same, with links that break | 08fd08e5 | 1495425756 | 8,610 forwards | Nothing was lost, but it showed trecord-1 |
| A tower that is killed again and again | 08fd08e5 | | 6 revoked commitments | All punished. With no tower, none was |
| Four payments that wait behind each other's splices | 682bc67a | | 22 readings of the total | Exact. On 08fd08e5, 12 were short, as was known |

In the scene of elections, 24 clients write and read invoices at every machine. The leaders are frozen, starved, muted, deafened, narrowed, cut off and killed, for 0.3 to 4 s. The hub served again within 1.4 s whenever that was timed. It sent no record of over 1 MiB.

In the scene of rollbacks, each wallet is restored and used, and some force-close unseen. The vault then goes back, and the two phones return in either order or together. No balance was forfeited, and a third phone restored all that the winner had confirmed.
The old phone often won, and the channel then closed, as [rollback-1](bugs/rollback-1-two-phones-after-a-vaults-rollback.md) says. With no rollback it won for none of 12. The cases that stay open there were left out.

Some runs are not counted. In one, the tester's shell sent SIGHUP to three frozen nodes. One scene of rollbacks started a phone with no chain server, one of disks forgot to delete `forwards/`, and one of queued payments asked for more than the hub sells. A check and two scenes on 3fd9d1bf were stopped for a newer commit.

## trecord-1: the wait ended when a connection broke

`cluster status --wait` took any error of a machine's archive for "this machine keeps no history". So it returned before a new disk had copied anything. [The bug's entry](bugs/tclus-1-new-disks-lack-the-history.md) has the fix, which is f009789a.

| Three disks in turn, 39,984 forwards, links of 60 kB a second | Each wait took | Forwards lost |
| --- | --- | --- |
| 08fd08e5, with one reset in each of the first two waits | 6 to 11 s | All. The search named the gap |
| 08fd08e5, with stalls and no reset | 51 to 54 s | None |
| 682bc67a, with four resets in each of the first two waits | 51 to 54 s | None |

On 08fd08e5 the early return showed in all six runs with resets, and the loss in one. A drain of all three holders of a shard also returned early on 08fd08e5, with one of three new copies empty, and waited for all on 682bc67a.

## trecord-2: one step raised a wake three times

The three are separate events with the same text, since each has its own webhook id. A page of the stream ended after the first. The judge excuses equal events only within one message, so it took that for a repeat.
It happened to 1 of that run's 716 wakes, and was not reproduced. By our reading, `parking.hold` raises a wake each time that it parks a payment. We did not trace why it did so three times. The cost is two needless notifications. [The judge has been corrected](test-changes.md#equal-events-at-the-end-of-a-page-trecord-2).

## A wrong rule in the recorder

The recorder's judge allowed no alarm at rest. But a phone that cancels its first hold invoice is left with an unpaid channel, and rightly says so.
The rule now allows that one alarm, if the phone has nothing in the channel and the hub is owed exactly the opening fee of one of its unpaid invoices. Both saved records pass it, and the judge caught 46 of 46 forgeries in one of them. No second reader has checked that change.

## Where the outside check is weaker than the promises

Each of these forgeries was made in the record of seed 689258054, and its judge still said that every promise held. A wrong amount in one answer was caught.

| Forgery | Places | The promise that it breaks |
| --- | --- | --- |
| A payment reads `failed`, and then succeeds with no new call | 126 | `failed` means that the money is ours again |
| The repeat of a payment that has succeeded gets `busy` | 1,473 | After a retryable code no money has moved |
| Phones get no event of a channel, a held or cancelled invoice, or a failed payment | 6,720 | Each event comes exactly once |
| A channel with a pending splice-out can spend its whole balance | 11,243 | Money going out can no longer be spent |
| Every search of forwards is empty, with one gap for all time | 966 | Losing one machine leaves a search complete. The check's README admits this one |

By reading, the check also has no vault, tower or offer, which its README does not say. It exports and lists payments only at rest, sends no attempt token, and leaves `forwards/` in place when it empties a disk.

## After the last change

The same programs were run on e2a0f0fd, the release's last change to code, and every one held: `go run ./check` (seed 162404270), the recorder (1278861968), the elections (2170076825), the vault's rollback (782453433), the replacement of every disk (4009596521) and the broken wait.

The simulator played 2,100 fresh seeds of 179c2856 in twenty minutes, three quarters of them in a random corner. [One failed](bugs/seeds-459001634-a-half-copied-channel.md), and is fixed.
