# bolts-17: a withdraw link is fetched twice

Found by the model that tested offers and addresses. A link that answers once, as a payment card's does, could never be redeemed.
It has the cause and the fix of [street-7](street-7-the-price-that-was-shown-is-refused.md). The terms outlast a callback that got no answer, so that a repeat has the same `k1`.

**Test.** `TestALinkThatAnswersOnceIsFetchedOnce`.
