# gate-1, gate-2: faults in the pace that strangers share

**Found by** the model that attacked the fixes of strain-2 and strain-3. Twenty connections a second, each with one long message, stopped all payments of an idle hub. And 2,000 strangers that waited for their turns held 6.4 GB.

**Cause.** Customers waited their turn in the crowd's debt too, and cannot avoid priced messages such as `height`. A connection's first message was read at once, and a long request was priced as if it were parsed. Each waiting link could hold one message, which may be 3 MB once decoded.

**Fix.** A peer that we dial, or that has a channel which cost something, has only its own pace. A new stranger waits behind the others before its first message, so one that hangs up adds nothing. Once 128 MiB of input wait, a stranger that brings more than its small share is closed. That alone still peaked at 1.2 GB of garbage, so the decoder also refuses lists that would take over 384 KiB, before it makes them.

**Cost.** Peers with funded channels have no bound in sum, only each its own.

**Test.** `TestTheDebtOfStrangersHoldsUpNoCustomer`, `TestAStrangerWhoseMessageIsLargeOnceDecodedGoesWhenMuchIsWaiting`.
