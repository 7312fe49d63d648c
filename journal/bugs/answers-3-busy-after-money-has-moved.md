# answers-3: calls without a key, and calls that name a channel by its id, can say `busy` after money has moved

**Found by** the model that read every method of the API.

**How it showed.** By reading, and with groups whose queues are full. `SettleInvoice`, `CloseChannel` and the bumps answered `busy`, which says that nothing moved. But a call is sent again
to each new leader, and the last may have carried it out. So did a repeated `Keysend`, `PayInvoice` or splice whose `channel` was an id, since the look-up came before the key.

**Cause.** leads-9 was mended only for the part of a call that carries a key.

**Fix.** A full queue is `no_answer` for every request that can move money, and for the look-up of a channel's id.

**Cost.** In overload those calls get `no_answer` where they got `busy`, and so does `GetChannel` by id.

**Test.** `TestAFullQueueNeverSaysThatNoMoneyMoved`.
