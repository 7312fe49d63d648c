# scroll-7: a payment that had joined a splice could not be cancelled

**Found by** the model that recorded clients' requests, at eb38bdd9. It is the same bug as [quarry-1](quarry-1-a-joined-payment-cannot-be-cancelled.md), whose file has the cause, the fix and the test.
