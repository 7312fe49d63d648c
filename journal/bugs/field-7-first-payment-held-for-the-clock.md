# field-7: a first payment is held for the difference between two leaders' clocks

**Found** by the model that tried other projects' field reports.

**Cause.** The end of its wait is stored, and a new leader took it as it was.

**Fix.** A new leader waits no more than 90 s from its own start, as it does for parked payments.

**Cost.** None.

**Tests.** `TestAFirstPaymentIsNotHeldForALeadersFastClock`.
