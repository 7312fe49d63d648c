# Updates that cross, and ends that disagree

## The problem

The opener pays for every HTLC's output, and may spend down to its reserve while the other side's HTLCs are on their way. Each update is
affordable alone. Together they left a commitment that pays under 1 sat/vB, which we [refuse](sources.md) to hold. Both ends have signed by then, BOLT 2 has them repeat
that signature for ever, and the channel closed when an HTLC expired. We had accepted that, since it takes about 35 unseen HTLCs. But a burst of tips to a small channel does it.

## Options

| Option | Verdict |
| --- | --- |
| Hold the commitment, and fail the new HTLCs at once | It is a theft. The peer routes the large payment to itself, keeps its own good commitment, and goes silent. We cannot publish, the incoming side expires, and it then claims |
| Sign the same number again without the new HTLCs | The peer then has two valid commitments of one number with different HTLCs, and closing must follow both |
| The opener always keeps the fee for all that the peer could add | Safe alone, but 43 sat for each 354 of the peer's: 11% of a drained channel of 100,000 sat. Frees no stuck channel |
| The other side sends no more at a time than the opener's reserve pays for | Safe alone, but 23 at a time on that channel. Frees no stuck channel |
| The other side's output makes up the fee | Chosen where both ends can. It keeps no money back, and the commitment that was refused becomes one that relays |

The last also signs a number twice, but with the same HTLCs and scripts, and closing knows the peer's commitments by their scripts. No released node holds
a commitment that the new rule would build differently, since those are just the ones that it refused. So the rule needs no flag in the store.

All of the last three are in the code, since a released or standard peer needs one of the other two. On a channel of 100,000 sat at 1 sat/vB, split evenly:

| Peer | What it costs |
| --- | --- |
| Shares the fee | Nothing, until the other side too is nearly drained |
| Does not, and opened | With real processes, 25 of 60 payments sent at once went through, and the rest were refused |
| Does not, and we opened | About 4,500 sat less to send, by the formula. A new channel accepts 30 HTLCs instead, and keeps nothing more |

The price of the third row is that a released phone shows more as receivable than it can be sent. We took that over a closed channel.

A channel that c30e0fd's real processes had got stuck, with 61 HTLCs, stayed so with an alarm when only the hub was upgraded, and paid all 61 once the phone was. That was before prepaid claims, which have a phone give back the one large payment. Nothing can free it
sooner: every commitment that the old phone would take next holds those HTLCs. Nor is one freed whose two balances together cannot pay 1 sat/vB.

## A second way in

Reading for more of the kind found one that needs no low rate. After a reconnection an end repeats its revocation before its updates. So an HTLC
that was sent before its sender saw ours seemed to come after them, was over the reserve, and was refused for good. An update is now held only to those HTLCs of ours that
are in the commitment which the peer last signed. Counts, dust, and the stakes of candidates turned out to be sound, because the sender counts every listed HTLC against itself.

The random test ran 900 seeds without a failure, and that meant little. With each of five rules taken out in turn, 240 of its seeds noticed only one. Its held payments each took
a Step, so the first of a burst was signed alone. Its bursts now share a signature, and each of the five has a test of its own that fails without it.
With [prepaid claims](no-coin.md) and differing estimates added, 1,500 seeds passed.

## One channel's disagreement

Every refusal ended the connection, because that is how BOLT 2 takes back what is unsigned. With a hub at 2 sat/vB and a phone at 40, a close made
a loop in which the phone's other channel carried 0 of 20 payments.

| Option | Verdict |
| --- | --- |
| Warn, and ignore the channel | The peer goes on signing payments into it |
| Send an error | Closes a channel over a fault that a second try usually mends |
| Hang up, and withhold that channel's `channel_reestablish` for a while | Needs nothing of the peer, so it is used for old ones. Each try still costs the connection |
| A message that disconnects one channel | Chosen for new peers. It runs the code of a real disconnection, so it adds no state to think about |

A warning from the peer counts as a try too, or a released phone would drive the loop by itself. The receiver of a reset keeps to its own
delay, since each reset can cost it a commitment's signatures. At first both ends' refusals shared one count, so that a single bad try counted as two.

The closing fee needed no refusal at all. The side that does not pay loses nothing by signing a slow close: it can still force-close. With real processes the
other channel now carries 20 of 20, on one connection and with the close mined for a new phone, and on three connections with an alarm for a released one.
