# routing-2 to 7, 10, 11, 13, reports-5, reports-9, suspects-19, suspects-30, foreign-4: payments that can be made fail for good

**Found by** the models that tested routing and other implementations, replayed other projects' reports, and followed up leads.

**Cause.** The payer chose one strategy from its first error, told only one planner of each failure, and took "no" for final wherever it had no rule. The table has each case.

**Fix.** A phone now keeps hints and trampolines in one set of ways, and a failure is final only if none of them may pass.

| Bug | What went wrong | Now |
| --- | --- | --- |
| routing-2 | A price hid that the cheap route was only paused or offline | The price carries that cause, which a phone reports if it declines |
| routing-3 | A hub did not learn what delta its own channel needed | The refusal names it, also for a private peer's channel |
| routing-4 | Hints at two hubs counted as "inside the hub" | They must all be at one |
| routing-5 | A small channel to the payee's hub hid the trampolines | Both are ways, and hints are planned first |
| routing-6 | One part's proportional fee became every part's base fee | The excess is named as a rate |
| routing-7 | Each part had only its share of the fee limit | A second search lets each have all that is left |
| routing-10 | A hint was tried both as a path and as a way | A search's failure is told to both, and a hint whose payee was offline is ruled out for the search |
| routing-11 | Halving stopped at 10,000 sat | It stops at 1,000 |
| routing-13 | A quote had the default fee limit, and knew no orders | It searches again with none, and prices an order |
| reports-5 | A phone followed one price | It follows them while they rise, taking the highest of each term |
| reports-9 | The same hints were cut at each try | They are rotated |
| suspects-19 | The first hub that fitted was taken, whatever its price | A way that is over the limit is dropped |
| suspects-30 | A blind hub's refusal was listed as `invalid` | It is `unavailable` |
| foreign-4 | lnd's `unknown_next_peer` was final | It is `unavailable`, except for a spliced alias or from a spliced node, which marks it. `peer_offline` would have stopped the detour round a closed channel |

The search still gives `no_route` when only a disabled channel leads to the payee.

**Cost.** A payment to a stale hint is retryable although it may never succeed. Hopeless payments make a few more tries, and a search that finds no split runs twice.

**Test.** `internal/payer/choices_test.go` has one for each row of the payer, and `TestTheFeeOfASplitIsEnoughAsItsLimit` that of the search.
