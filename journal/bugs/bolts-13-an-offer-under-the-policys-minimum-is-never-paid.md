# bolts-13: an offer under the policy's minimum was never paid

Found by the model that tested offers and addresses. It has the cause, the fix and the test of [pledge-4](pledge-4-a-policy-refuses-an-offer-that-has-room.md). A wallet that has no room still refuses such a payment, as its policy asks.
