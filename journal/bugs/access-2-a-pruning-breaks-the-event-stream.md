# access-2, suspects-23: event streams after a pruning or a restore

**Found by** the models that tested access and followed up leads. After a pruning, streams and webhooks stuck at one event, and `webhook list` showed nothing. After a restore, a cursor into a lost shard was accepted.

**Cause.** `completeInvoice` tolerated only `not_found`, and a pruned invoice answers `conflict`. A cursor's places were checked only by the groups that exist.

**Fix.** The event comes without its text after any answer that says the record is gone. A failure to read events shows as the webhook's failure. A cursor that follows events of a group which does not exist is `invalid`, and a webhook gets a `gap`.

**Test.** `TestAnEventOfAPrunedInvoiceIsDelivered`, `TestACursorThatFollowsTheEventsOfALostShardIsRefused`.
