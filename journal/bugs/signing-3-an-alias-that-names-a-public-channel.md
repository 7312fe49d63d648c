# signing-3: a stranger has the hub sign an update for one of its public channels

**Found by** the model that tested signing. A stranger gave a public channel's id as its alias, and handed the hub's update, with a largest HTLC of 1 msat, to lnd.

**Cause.** `announcePolicy` signed for any alias that the peer chose. `updateFor` also signed made-up terms, dated now, for a public id.

**Fix.** Nothing is signed for an alias that is the id of a public channel of ours. One that is signed before that channel exists is older than its first real update. Made-up terms for a public id have the timestamp 1. Refusing every alias that looks like a place in the chain was dropped, because LDK's do, and Core Lightning's may.

**Test.** `TestAPeerGetsNoUpdateSignedForThePublicChannelThatItNamesAsItsAlias`.
