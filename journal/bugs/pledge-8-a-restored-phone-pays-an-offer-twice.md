# pledge-8: a restored payer paid an offer twice

Found by the model that judged a record of calls against the promises. It is [roll-2](roll-2-a-retried-offer-is-paid-twice-after-a-restore.md).
