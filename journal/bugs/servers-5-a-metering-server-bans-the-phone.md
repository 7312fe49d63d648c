# servers-5: a restore got a light phone banned by ElectrumX

This also ends servers-6, in which a hub did so on purpose. Both were found by the model that tested chain servers.

**How it showed.** Old headers made the server delay every call. Of 500 subscriptions that were then sent at once, 116 timed out, each at a high cost, and every redial deepened the ban.
In servers-6, twenty bumps of a large settlement did the same, and the phone could not punish.

**Cause.** The window of requests was fixed, a throttled greeting counted as a cheap failed dial, and nothing bounded the look-ups that a peer could cause.

**Fix.** The window is what the server answers in 10 s. Its first complaint ends the connection, for a minute at least. A restore keeps its headers on disk.
Peers' look-ups run one at a time, are remembered until the next block, and are paid from an allowance in the server's own units. Counting inputs would not do, since a hub can name scripts whose lists are large or refused.

**Tests.** `TestNoRequestWaitsLongAtAServerThatDelaysEach`, `TestAServerThatThrottlesUsIsLeftAlone`, `TestARestoreKeepsItsOldHeadersUntilItHasReadThem`, `TestAPeersLookUpsCostABoundedAmount` and `TestAPeerCannotRunUpRefusals`.

**Cost.** A batch of over 100 requests takes one more round trip on a link of 100 ms. A phone can join a settlement of 450 inputs six times in a row, and then about every 17 minutes.

The allowance at first started whole in each process, so eight starts gave a hub eight of them. It is now kept in `allowances.cache` (`TestAPeersAllowanceLastsFromRunToRun`).

**Left.** ElectrumX also charges for refused broadcasts, which nothing paces.

The model that attacked this fix measured a woken phone being paid up to 40% later than by 0.4.0 on links of 300 to 600 ms, probably because a lone request shrinks the window.
