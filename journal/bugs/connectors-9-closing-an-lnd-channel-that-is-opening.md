# connectors-9: `close` never ends on a channel with lnd that is still opening

**Found by** the model that tested the connectors.

**How it showed.** 30 blocks later it was `closing`, with no transaction and no alarm.

**Cause.** lnd ignores a `shutdown` for a pending channel, and we sent one once for each connection.

**Fix.** Toward such a peer `shutdown` waits for both `channel_ready`, and 3 s more, since lnd takes the channel into use a moment later. If any other implementation leaves it unanswered for a minute we hang up, and so repeat it. That is paced and alarmed as a dispute.

**Test.** `TestACloseOfAnOpeningChannelReachesLND`. **Cost.** Such a close waits for the funding's third block.
