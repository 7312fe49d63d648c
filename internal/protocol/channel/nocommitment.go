package channel

import (
	"harborlane.example/spliced/internal/protocol/channel/splicing"
	"harborlane.example/spliced/internal/protocol/onchain"
)

// We sign a splice only while we hold the peer's signature on our commitment for it. So one that is mined without that
// proves the disk old, and leaves it nothing to publish. The peer's numbers do not show this, since a splice changes none.

// lacksCommitment also covers such a splice that an earlier release has locked.
func (c *Channel) lacksCommitment() bool {
	if !c.isOpen() && !c.onChain() || c.Recovers() || c.Opening.Height == 0 || c.spent() {
		return false
	}
	return c.Splicer.MinedUnsigned() || !c.commits.SignedOn(&c.Funding.Funding)
}

func (c *Channel) failWithoutCommitment() {
	if c.isOpen() && c.lacksCommitment() {
		c.Guard.Prove()
		c.fail(splicing.NoCommitment)
	}
}

// onlyPeerCanClose reports whether we have no commitment that we may publish, although our numbers may not show it.
func (c *Channel) onlyPeerCanClose() bool {
	kind := c.Progress().Kind
	wentBack := c.Guard.RolledBack() || len(c.Splicer.Forgotten) > 0
	return kind == onchain.Lost || c.lacksCommitment() || c.Splicer.AwaitsSignature() || kind == onchain.Unspent && wentBack && c.Guard.Withholds() && !c.Guard.Proved
}
