# payments-9: an old, closed channel hides why a payment was refused

**Found** by the model that tested payments. Too large a payment was `no_route` or `rejected`, and not `insufficient_funds`.

**Cause.** Of several final refusals the first was kept, and a peer's closed channels come first.

**Fix.** Refusals are ranked: a closed channel's last, then a closing one's. One that a full onion would mend comes before the other final ones.

**Cost.** None.

**Tests.** `TestAClosedChannelDoesNotHideARefusal`.
