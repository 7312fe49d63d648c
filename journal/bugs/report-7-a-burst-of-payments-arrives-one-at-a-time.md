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

**What is left.** Each payment still pays its own fee. A user's own splice that is too cheap to be mined still holds the pushes up until it is bumped.
