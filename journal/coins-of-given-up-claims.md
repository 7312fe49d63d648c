# The coin of a claim that was given up

## The problem

A claim on a closed channel pays its fee with a wallet coin. Once the close had no more use for the coin, it gave it back. But a signed transaction stays
valid until one of its inputs is spent. In seed 719933 (6a3779b) the peer's commitment was mined without our anchor's child, and in 412859 (ea45826) the market
rose until a claim of 1,469 sat was not worth making. Each time a settlement took the coin, the old transaction was mined after all, and the settlement died.

It then stayed `drafting` for good. Before each round it asked the chain about its first coin, and took "spent" to mean that one of its own transactions was in
a block that it had yet to read. It waited for that block, and asked again after each one.

## The coin

| Option | Verdict |
| --- | --- |
| The close holds the coin until the claim is mined or dead | An anchor's child that no mempool has is neither, ever. Seed 605140 had held a coin for good that way |
| The wallet goes on broadcasting the claim | It pays a fee that we had decided against, and holds the coin for 2,016 blocks, after which the claim is still valid |
| Such a coin pays only for other claims, which survive its loss | A phone with one coin could never withdraw it |
| **The wallet spends the coin to itself** | 110 vB at the market's rate, and the coin is back 3 blocks after that is mined |

Only the last was built, since the others do not end the claim. An abandoned settlement already did the same, so that code moved into the wallet as `Refund`.

A close notes the first input of each transaction that it signs a coin into. Only a coin with such an input still unspent, on the commitment that was mined, is refunded. So the
children of commitments that lost cost nothing. A refund does not try to outbid the claim. If the claim is in the mempool and pays more, the coin waits until it is mined or dropped.

## The settlement

An old disk, or another wallet with the same seed, can still spend a coin. We tried that on each coin that a settlement holds, and each failed in its own way.

| Coin | Before | Now | Test |
| --- | --- | --- | --- |
| The first, which makes all rounds conflict | Waited for ever | Abandoned once the spend is 3 deep, and its requests are queued again | `TestASettlementEndsIfItsFirstCoinIsSpentElsewhere` |
| A later one | Never looked at, so it went into the next round too | Replaced | `TestASettlementReplacesALaterCoinThatIsSpentElsewhere` |
| A child's | The dead child counted as the bump | Replaced | `TestAChildReplacesACoinThatIsSpentElsewhere` |
| A refund's | The refund could never be mined | It goes on with the others | `TestAnAbandonmentOutlastsTheLossOfACoin` |

The wallet reads the same blocks as the coordinator, so it is the one to say that a coin is gone. The chain server's "spent" now only means that a block is on its way.

## A close for nothing

Seed 619267 (6a3779b) left the hub 2,308 sat short, and we suspected the peer with the old disk. That only decided which rule noticed. The hub had paid a forward of 3,694 sat,
and its payer was away. With 18 blocks left it closed the channel, paying 5,833 sat for a child. At 12 sat/vB the claim would have cost over half, so it made none. The payer came back, found
the channel closed, and took its money.

The decision to close and the decision to claim had different rules. Now an HTLC that we would not claim closes nothing, like one with no output. Each block asks again, so a market that falls
brings the close. In that seed the channel stays open, and the payer settles on its return. The price is a later start if the market falls only in the last blocks.

The other way was to claim whatever we had closed for. That nets a few hundred sat after the second sweep, or less than nothing, and still loses the channel.
