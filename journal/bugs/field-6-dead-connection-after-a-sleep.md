# field-6: a woken phone waits 30 s on a dead connection to its chain server

**Found by** the model that replayed other projects' reports.

**How it showed.** It refused the payment that it was woken for.

**Cause.** The first poll went down a connection that a NAT had forgotten.

**Fix.** A wake drops every connection and the calls on them, and the turn is repeated at once.

**Tests.** `TestAWakeDropsTheCallThatHangs`.

**Cost.** A download that a suspension interrupts begins again.
