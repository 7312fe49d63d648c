# superseded-1: a superseded phone waited out every deadline

`Leave` and the other waits of package `phone` looked until their deadline on a phone that another device had taken over. Such a phone never seals, has no peers and calls its balance stale, so none could succeed.
The app got a timeout, which tells it to schedule another run.

The one loop that all waits share now fails as `conflict` when the phone is superseded and has nothing left to send on chain. It does not fail sooner, because the app may stop the node at that error and an old phone still punishes and claims.
The wait for a seal ends too.

**Test.** `TestTheWaitsOfASupersededPhoneFailAsAConflict`. It has nothing due on chain, so it does not show that the error waits for that.
