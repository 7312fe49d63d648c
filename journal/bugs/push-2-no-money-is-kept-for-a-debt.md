# push-2: no money is kept for a debt

Fixed, [together with resize-2](resize-2-anchors-are-cut-from-a-customers-money.md). What follows is why it first stayed open. Both costs have now been accepted, since that money is not the hub's.

The wallet earmarks the money for a payment that is to be [spliced in](../resize-on-arrival.md). The earmark ends with the splice request. If the channel has closed instead,
the payment becomes a debt that a new channel repays when the phone is next connected. Nothing is earmarked for that, so the hub can spend the money first.

An earmark for each debt was considered and not built. A debt cannot be cancelled, so a phone that never returned would stop a withdrawal of all coins for good, and a debt
larger than the wallet would stop all spending. A fix needs a way for the operator to list debts and to release their money.
