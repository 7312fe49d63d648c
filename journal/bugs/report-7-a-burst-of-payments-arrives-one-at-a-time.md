# report-7: a burst of large payments arrived one splice at a time

Found by a model that tested 0.6.0 as a wallet provider would.

**How it showed.** Seventeen payments that each lacked room took 51 blocks to arrive.

**Cause.** A push was one request, and a splice carries one request of the hub's.

**Fix.** The pushes that wait become riders of the oldest, just before that first asks for its settlement. The roll call names each, and the phone pays each invoice at the lock.
A rider keeps its id and its row, so its debt notes hold as they did. If the request fails, each debt is handed over by itself.

We also considered leaving them as separate requests that one candidate carries. Every rule that asks whether a request is bound, drawn or ended would then have needed a case for them.
With riders there is still one request, which locks at most once, and no part of signing or locking has changed.

**Test.** `TestAllThePaymentsThatWaitArriveByTheNextSplice` and the others in its file, the simulator's corner `policies`, and [a script](scripts/report-7.py) on the real programs.

**Cost.** A peer feature, and a field of format 10. A phone of 0.6.0 still gets a splice for each payment. Cancelling the splice cancels its riders too.
Each rider pays its own opening fee, which is the open rest of [arrival-3](arrival-3-a-purchase-behind-another-brings-no-room.md).

## A splice that is too cheap to be mined

A user's own splice still held the pushes up, in one test for 220 blocks. The only bound was an alarm after 144 blocks, and then 144 more for each push.

| Option | Result |
| --- | --- |
| Pay each push by a new channel after a few blocks | It bounds the wait, but a burst of 16 would leave the user with 16 channels |
| Have the phone bump its own splice | It spends the user's money unasked, and does nothing for phones of 0.6.0 |
| **The hub replaces the splice, and falls back on new channels** | Taken (`splicing/overdue.go`) |

After 6 blocks the hub wakes the phone, and proposes BOLT 2's replacement at the market's rate. As its initiator the hub pays for the shared input and output, and the phone for its own, within its fee limit.
A push that still waits 30 blocks after the phone has come is handed over as a debt, as after any failed request, and later payments get a new channel. The blocks count from the phone's return, since neither cure works without it.

**Tests.** `TestTheHubReplacesACheapSpliceThatHoldsUpPayments`, `TestASleepingPayeeIsWokenForThatReplacement` and `TestPaymentsGoRoundACheapSpliceThatCannotBeReplaced`.

**Cost.** The hub pays for about 170 vB of a splice that is not its own, once a payment has bought room behind it. A push whose own settlement is signed cannot be moved, and depends on the hub's bumps.

**Still open.** A hub with no balance in the channel makes no replacement ([coda-2](coda-2-a-hub-with-no-balance-replaces-no-splice.md)).
