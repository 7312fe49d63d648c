# bolts-1: a restored payer paid an offer twice

Found by the model that tested offers and addresses. It is [roll-2](roll-2-a-retried-offer-is-paid-twice-after-a-restore.md).
