# Prices that follow the feerate

A hub of 0.3.0 sold a channel for a fixed 2,000 sat or 1%. On the real programs it charged 2,000 sat, and paid the miners 3,055 at 20 sat/vB and 22,913 at 150.

## The formula

| Option | For 200,000 sat at 5, 20 and 150 sat/vB | Verdict |
| --- | --- | --- |
| Mining cost times 1.25, plus the service fee | 4,019, 10,075 and 62,563 | Not built. A bLIP 52 quote is the greater of a minimum and a proportion, and cannot express a sum. It would also double the price in a quiet market, and so pass the limits that existing wallets send |
| The greater of the two, with the margin on funding and close | 2,019, 8,075 and 60,563 | Not built. The margin pays for bumps of the funding, and the close's feerate is unknown either way |
| The greater of the two, with the margin on the funding alone | 2,000, 7,225 and 54,187 | Chosen. The mining cost goes into `min_fee_msat`, so phones of 0.3.0 need no change |

The cost of the choice is that a small sale in a dear market earns only the margin. An operator who wants more raises `liquidity.min_fee_msat`.

Inbound capacity costs the hub 114 vB, where a channel costs 153. It still has the channel's price, because phones of 0.3.0 take it from the same quote,
and a second menu would save 13%.

## A rise after the quote

Refusing as soon as today's price passes the quoted one would fail an invoice at every small rise. The hub instead refuses when the fee no longer pays for the
transaction that it must broadcast now. The part of the price that is for the eventual close thus doubles as headroom.

A purchase of capacity is checked when the roll is called, at the settlement's own feerate. A check when the request arrives would miss an hour of waiting, and
a settlement that the operator runs above the market.

`TestNoSaleBringsLessThanItCosts` compares all that the hub owns before and after each kind of sale, from 1 to 500 sat/vB.

## What the price does not cover

Bumps that more than double a funding's fee can still cost more than it brought. So can a force-close. Many small inputs [no longer can](bugs/unlisted-15-a-sale-costs-more-than-its-price.md).
