# purse-5: an opener burnt its bond as the commitment's fee

**Found by** the model that attacked the fix of suspects-1.

**How it showed.** An opener held 286 payments, spliced out all but its bond, and then raised the commitment's feerate until the fee took that bond. It published that commitment later, and the hub lost 332,765 sat.

**Cause.** `ReceiveRate` asked only whether the opener could pay the fee. The commitment then raised the bond past the balance, and nothing compared the two.

**Fix.** `checkRaisedBond` refuses a rise that would take the opener's bond past its balance on any funding. `PayableRate` keeps our own updates within the same sum.

**Test.** `TestAnOpenerCannotBurnItsBondAsAFee`, with an honest opener and a dishonest one. With 0.4.0 as the cheat, the script now stops at the refused update.

**Cost.** An opener on 0.4.0 that is down to its bond, with some 70 payments or more in flight, has such a rise refused. It repeats the update on each connection, so its channel stays offline until it is closed.
