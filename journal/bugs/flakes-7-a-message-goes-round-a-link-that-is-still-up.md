# flakes-7: a test takes a message that went round a link as proof that the link is down

**Found by** the model that made the tests dependable. `TestAMessageGoesRoundALinkThatCarriesOnlyEchoes` failed in 3 of 40 runs on a busy host.

**Cause.** The test was wrong, in two ways. Its first message can go round before the link has ever come up, and the link then comes up after the cut.
And a cut link is avoided for its lag after 3 s, which is also when it is closed for its silence. In between, a message goes round a link that is still up.

**Fix.** The test waits for the link to be up before the cut, and down after it. Every assertion is kept.

**Shown by** 96 of 96 runs on the same host.
