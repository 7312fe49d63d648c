# spike-1: a member signs an old draft after letting its part go, and its hub takes its whole balance

**Found by** the model that looked for theft. It came with the fix of [splices-1](splices-1-vanished-peer-holds-our-coin.md), and was never released.

**How it showed.** A hub had a phone sign one draft that took 900,000 sat of the hub's out, and accept a second. It killed the first, waited 9 blocks, paid the phone 850,000 sat, and had it sign the second. The phone recovered nothing.

**Cause.** Letting go zeroed the part's deltas, so that payments could use the money, and refused new drafts. A draft that was accepted already could still be attempted, with the old capacity and no deltas.

**Fix.** No attempt begins on a part that is over, whose request has ended, or whose channel is closing. A draft no longer keeps such a part alive. And no candidate of a settlement is listed unless its deltas add up to its capacity.

**Test.** `TestAMemberThatHasLetGoSignsNoEarlierDraft`, and the tester's script with its dishonest hub. **Cost.** None.
