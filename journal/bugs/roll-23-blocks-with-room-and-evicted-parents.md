# roll-23: blocks with room ratcheted a settlement's fee, and an evicted parent's child waited

Found by the model that went through the open bugs of 0.6.0. They were the rests of two older bugs, whose entries have the causes, fixes and tests: [million-2](million-2-bumps-ratchet-over-the-market.md) and [refused broadcasts](refused-broadcasts.md).

**Cost.** Under a miners' floor of over twice the estimate, a settlement waits for four deadlines.
