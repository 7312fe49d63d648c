# notary-3: a purchase of capacity waited behind the hub's own request, with no reason and no end

**Found by** the model that checked clients' records. Behind a request in mode `join`, it was still queued after 400 blocks. The hub's listing gave it the other request's failure. 0.4.0 has it too.

**Cause.** A sale needs the hub's one request on that channel. A purchase that is never called learns nothing, since only a roll call hindered it.

**Fix** (`splicing/hubsession.go`). `settlement_notice` says when a purchase is behind, and the member treats that as any other hindrance.

**Test.** `TestAPurchaseBehindTheHubsOwnRequestSaysSoAndEnds`. **Cost.** An optional record, which a phone of 0.4.0 ignores.

**Seen to fail,** by a later model, if the hub does not send the record or the member ignores it. The test did not look at the hub's listing. It now does, and fails without that part of the fix too.
