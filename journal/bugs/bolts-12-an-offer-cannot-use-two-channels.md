# bolts-12: an offer or an address could not use two channels

Found by the model that tested offers and addresses. It has the cause, the fix and the tests of [arrival-2](arrival-2-a-payment-that-two-channels-have-room-for-is-charged.md).
