# core-6: a stranger takes a customer's channel id

**Found by** the model that tested the core with a dishonest peer.

**How it showed.** It proposed a channel on that funding output, and calls by the id answered `conflict`.

**Cause.** Every channel with the id counted.

**Fix.** One that we opened, that is open or that has had an update wins over those that have not. A stranger's can be none of these. Failing that, one whose funding is mined wins.

**Tests.** `TestAStrangerCannotTakeAChannelsID`, `TestAnUnusedChannelKeepsItsIDOnceItIsFunded`.

**Cost.** Until a block has the funding, nothing tells two claims to one id apart. The answer is then `conflict`, which is true, and the alias works.
