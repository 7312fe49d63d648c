# paths-3, paths-4: a phone's second hub is passed over

**Found by** the model that attacked the fix of routing-5. With its channel to the payee's hub closing, a phone failed as `rejected`. With its other hub offline for seconds, it failed as `insufficient_funds`. Both are final.

**Cause.** `nearbyFor` made no detour for a closing channel, and kept an offline hub's refusal only if no channel led to the payee.

**Fix.** A channel that is closing or still opening counts as none. If the payment needs a channel that is offline, it fails as `peer_offline`, and so does its quote.

**Test.** `TestASecondHubIsUsedWhileTheFirstChannelClosesAndAwaitedWhileItIsOffline`.
