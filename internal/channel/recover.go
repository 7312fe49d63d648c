package channel

import (
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/commit"
	"harborlane.example/spliced/internal/curve"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/onchain"
)

// Recover returns a stand-in for all the channels with a peer that we have no record of. It knows
// nothing but the seed, and sweeps what that peer's commitments pay us from the given height on.
// It reads blocks at its own pace, through Rescan.
func Recover(env *Env, alias ln.ShortID, peer ln.NodeID, from int32) *Channel {
	c := &Channel{env: env}
	c.Alias, c.Peer, c.Stage, c.Funding = alias, peer, onChain, &funding{}
	c.Closing = closing{Wanted: true, Forced: true, Behind: true, Reason: "recovered from the seed", Rescan: &chain.Cursor{Height: from - 1}}
	c.changed()
	c.startClosing(&onchain.Snapshot{Peer: peer})
	return c
}

// Recovers reports whether the channel came from Recover.
func (c *Channel) Recovers() bool { return c.Closing.Rescan != nil }

// Payout returns the script to which all of a peer's commitments pay our balance.
func Payout(env *Env, peer ln.NodeID) []byte {
	return commit.ScriptOutput(commit.RemoteScript(curve.Public(env.Ring.Channel(peer, [32]byte{}).Payment)))
}

// Sweeps reports whether the channel claims what the peer's commitment on that funding pays us.
func (c *Channel) Sweeps(at wire.OutPoint) bool {
	return c.Closing.Progress.Kind == onchain.Lost || c.HasFunding(at)
}

// HasFunding reports whether the output is, was or may become the channel's funding.
func (c *Channel) HasFunding(at wire.OutPoint) bool {
	return slices.ContainsFunc(c.lineage(), func(f *funding) bool { return f.OutPoint == at })
}

// Rescan gives a channel that Recovers the block after Closing.Rescan. It leaves a commitment on a known
// funding to that channel, whose books would otherwise lose the money.
func (c *Channel) Rescan(b *chain.Block, known func(funding wire.OutPoint) bool) {
	c.closer.Connect(b)
	c.closer.Leave(func(at wire.OutPoint) bool {
		tx := b.Tx(at.Hash)
		return tx != nil && known(tx.TxIn[0].PreviousOutPoint)
	})
	*c.Closing.Rescan, c.unsaved.book = b.Cursor, true
}

// Listed reports whether the operator is shown the channel. A stand-in is once it has found money, and
// one that its opener has given up is once its funding is mined.
func (c *Channel) Listed() bool {
	p := &c.Closing.Progress
	if c.Stage == forgotten || c.Opening.GivenUp != "" && c.Unfunded() {
		return false
	}
	return c.Stored() && (!c.Recovers() || p.Pending+p.Swept > 0)
}

// Disown answers channel_reestablish for a channel that we do not know, with the oldest numbers that
// there can be. Some nodes publish their commitment only for those, and not for an error. They are
// not answered in kind, so two nodes cannot trade them for ever.
func Disown(env *Env, m *lnwire.ChannelReestablish) []lnwire.Message {
	if m.NextCommitment == 0 {
		return nil
	}
	return []lnwire.Message{&lnwire.ChannelReestablish{On: m.On, MyCurrentPoint: env.Ring.NodeID()}}
}
