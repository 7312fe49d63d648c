# The outside check meets first payments, closes in flight and slow machines

## The problem

The [outside check](independent-check.md) held last time while real faults went unseen, because it never met them. Since then the node gained first
payments, purchases of capacity, shared fundings, keyed invoices, narrowed lists and the foreground, and its Raft, its scheduler and what a channel
stores were replaced. The promises were listed from the manual alone. The [README](../check/README.md#the-promises) has each, and those that it cannot see.

## Choices

| Question | Chosen | Instead of |
| --- | --- | --- |
| Where do new users go? | Into the same run, with the same ledger. The hub's books and the miners' fees then cover them to the millisatoshi | A run of their own, which would meet none of the other faults |
| How is an unconfirmed channel told from a splice that counts early? | The view must say so, and its phone must have asked on trust | Excusing every channel of a newcomer |
| How is a hub overloaded from outside? | Each machine is stopped for 150 ms in every 160, while 300 more clients pay. One run had 622 `busy` | Enough processes to fill a hub, which no one host has |
| A hung disk | Not done: a program cannot hang another's flush. A frozen machine is the nearest, and the lab's `gray.toml` has the real thing | |
| Who pays 1,000 new users in the lab? | The workload's merchants, over their own channels, so the existing audit holds both ends | Payers of their own, outside the traffic |

## What it found in the node

None was in replication. Each needed two things at once, which the tests of one feature had not put together.

| Fault | How it showed | Test |
| --- | --- | --- |
| **Sales shared keys.** A sale was named by the first 8 bytes of its channel's id, and channels of one funding differ only in the last | `never-back`, `inbound` and `events`, in 8 of the first 9 runs. Two splices had one key in lists, events and the export | `TestSalesOnChannelsOfOneFundingHaveKeysOfTheirOwn` |
| **A payment was held for the wrong channel.** The hub's own payment to a peer with a paused channel and one that was opening was held for the first, since the second was offline. Each step released it, held it for a new 20 s and raised a wake | `events`: one wake came in two messages. Overload made pauses long enough | `TestAChannelThatIsOpeningWakesNobodyForAnother` |
| **A channel that nobody paid for.** Of two invoices paid together, the one with the lower fee did not wait for the other's channel. It had its own opened, and then went over the other for the forwarding fee. The user lost nothing, and the hub paid to open and close | `first-payment`, in 5 runs. The existing test had two equal fees | `TestACheaperOrderWaitsForTheChannelThatIsBeingPaidFor`, `TestAnOrderPaysForItsChannelThoughRoomComesMeanwhile` |

## Where the judge was wrong

The check as it stood failed all 5 of its runs on 89c7ef5, for two things that the manual now allows: a wallet's own children, and `DecodeInvoice` with a narrow token.
The new rules then had faults of their own.

| It assumed | But |
| --- | --- |
| One listed payment for each hash | There is one for each key. Its `retry_after_ms` is advice to one call, and is not compared |
| An export's rows keep their order | The API says that they have none |
| A first payment is no forward | It counts as one, with no fee |
| A machine that is alone decodes no invoice | That reads nothing stored. The manual now says so |
| All tries to close a bought channel are one operation | So the second round's came "60 s late" |
| 15,000 sat covers a close | With payments at stake, a commitment's child also pays what the splice beneath it lacks: 12,636 sat, and 15,592 in all. Each payment in flight now adds 25,000, which cannot hide the loss of one, and no export may have a `loss` |
| Quotes come only before the final reads | Two forgeries of later ones got through. They are judged now |

## Runs

Each ran on a virtual machine of 8 cores, two to six side by side, at a load of up to 121. *Large* is 24 phones and 150 payments a second.

| Commit | Seeds | Outcome |
| --- | --- | --- |
| Before 5a285b2, with the check unfinished | 9 runs, and then 4 with the first two faults mended | **Failed:** the node's first two faults, and the judge's. Seed 1, the small run, failed 2 of 3 times; the one whose output we kept was the judge's 15,000 sat |
| f7df627 | Large 112627319 | Held |
| f7df627 | 952938476, 640722664; 496845241 on the six hosts' timetable | **Failed `first-payment`: the node's** |
| 3f185a5 | 447513733 | Held |
| 3f185a5 | 782365902; 610619196, one round | **Failed `first-payment`: the node's** |
| 3f185a5, with that mended | 198067393, 704235021; large 203678392, two rounds | Held |
| 4795e7b | 518308596, 309679543; 304158893 and 304158894, one round; 193738016 on the timetable | Held |
| 90ed8e5 | 803141949 and 366047862, two rounds | Held |

The longest pause seen was 1.69 s. The slowest convergence was 10.75 s, probably a settled payment that stayed in the foreground. The timetable was played
within one machine, so no run this time had a real power cut or partition. The lab's nine workloads passed side by side on 3f185a5 and on 4795e7b.

## 1,000 new users

`harbor.toml` at scale 0.15, with all 1,000 users arriving over 30 s, and the control group's machine killed half way for 10 s. The hub had 3 cores.
By mistake the two runs shared them, so their times are upper bounds.

| Load | All paid after | Each, p50 and p99 | Fundings | Outcome |
| --- | --- | --- | --- | --- |
| 0.6 | 33.4 s | 2.1 and 4.3 s | 52 | Passed |
| 1 | 43.2 s | 2.3 and 6.4 s | 59 | Each was paid once and the books were exact. The other payments **failed** their limits on latency, with a clear p99 of 1,180 ms |
