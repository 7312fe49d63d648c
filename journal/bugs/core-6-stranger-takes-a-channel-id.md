# core-6: a stranger takes a customer's channel id

**Found by** the model that tested the core with a dishonest peer.

**How it showed.** It proposed a channel on that funding output, and calls by the id answered `conflict`.

**Cause.** Every channel with the id counted.

**Fix.** One that we opened, that is open or that has had an update wins over those that have not. A stranger's can be none of these.

**Tests.** `TestAStrangerCannotTakeAChannelsID`.

**Left.** A channel that a customer opened and never used is ambiguous while it opens or closes. Its alias works.
