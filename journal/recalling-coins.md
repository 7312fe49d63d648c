# Recalling coins from pinned closes

## The problem

A close kept its coin for as long as its deadline was near, and bid more of it in each block. So eight pinned closes held all of a reserve of 100,000 sat, and a ninth
channel's payment was lost although the reserve could have paid for everything ([reserve-1](bugs/reserve-1-pinned-closes-hold-a-small-reserve.md)). That entry has the
earlier attempts, which all rationed coins in advance.

## Options

| Option | Result |
| --- | --- |
| Lend the coin to the waiting close, whose transaction replaces the pinned child by RBF | Built first. It saved seed 700271, where a claim waited, but failed all six cases of the test and seed 700033 |
| Lend the coin to both at once, without asking the holder | Only reasoned. The holder raises its bid in the same block, so the borrower cannot know what to outbid |
| **Recall the coin, and replace the child by a payment to the wallet** | Passes the test and both seeds. The coin is usable after 3 blocks |

The first design failed on a rule that we had overlooked. BIP 125 allows a replacement no new unconfirmed input, and a child's anchor is one. So one child can never replace
another. The wallet's refund has only confirmed inputs. It is also the smallest transaction that can outbid the child, and the borrower then needs to know nothing of it.

## What a recall needs

- **Something left to outbid with.** A pinned child used to reach its whole coin within a few blocks. It now stops at half, but never
  below one and a half times the market. An earlier rule kept change for every HTLC, and lost money because it left no room to outbid a low estimate.
- **An order among closes.** The close that gave up its coin asks again at once, and would win it back. So it yields to closes that fewer blocks have passed over.
- **Few turns.** The hub cannot see a pin end, so pinned closes take turns. Each recall burns the child's fee, so a close recalls only from one that has been passed over eight times as long.

## Result

We gave every hub of `thieving-peers` only a reserve of 100,000 sat and a thief with eleven channels, and ran seeds 810000 to 810149. Four lost a payment before, and none with the recall.

A crash in every block still lost the payment, because a new leader had forgotten who was waiting, and lent the freed coin to the pinned close again. The wallet now stores the needs that wait for a recall.

Fresh seeds showed two more gaps. At first the limit of half bound only while other closes held coins. In 820262 the last pinned close then bid all of 50,000 sat, and was mined when its pin ended.
The limit now always binds on a node with a reserve, which is also simpler.
In 820232 one pinned close collected seven small coins only to overbid. The wallet now keeps its last coins from such bids by their value, where it had only counted coins of the reserve's size.

## What is left

A recall spends a fee that a pinned child might never have paid. Only children are recalled, so a batch of claims keeps its coins while it has a deadline.
And no order of lending helps a reserve that cannot pay the market for all the closes and claims. Seed 820232 still loses a payment of 5,367 sat: four pinned children followed
a spike, and recalling them at those fees used up most of the 100,000 sat. That is reserve-2, which [a later change](scarce-coins.md#children-of-pinned-closes) narrowed.

Of 500 further seeds of `thieving-peers`, two lost a payment, each at a hub with only that reserve. Seed 850052 is reserve-2 again. In 830129, blocks passed over a claim of three small HTLCs,
which raised its bid only in its last two blocks, just as the market doubled. We guessed that it had been refused a second coin, and let a claim in its last 3 blocks have any coin of the reserve.
That did not save the seed, so it was not kept.
