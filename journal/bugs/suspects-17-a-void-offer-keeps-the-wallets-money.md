# suspects-17: a stranger tied up the hub's wallet for nothing

**Found by** the model that followed up the other testers' leads. It accepted the offer of a splice and hung up, again and again, and every withdrawal was `busy`.

**Cause.** The wallet's promise outlived the offer by 15 s.

**Fix.** It ends with the offer. So it lasts for one exchange between two groups, unless the hub collects the payment.

**Test.** `TestAPayeeThatAcceptsAndHangsUpTiesUpNothing`.
