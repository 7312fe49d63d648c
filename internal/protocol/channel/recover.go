package channel

import (
	"errors"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/protocol/channel/base"
	"harborlane.example/spliced/internal/protocol/channel/closing"
	"harborlane.example/spliced/internal/protocol/onchain"
	"harborlane.example/spliced/internal/protocol/stray"
)

// Recover returns a stand-in for a channel that we have no record of. It sweeps the commitment that
// the snapshot has found, and ends like any other close.
func Recover(env *Env, alias ln.ShortID, s *onchain.Snapshot) *Channel {
	c := &Channel{env: env}
	c.attach()
	c.Alias, c.Peer, c.PaymentKey, c.Funding = alias, s.Peer, s.PaymentKey, &base.FundingOutput{}
	c.Funding.OutPoint = s.Found.Funding
	c.restoreFundings()
	c.Closing = closing.State{Wanted: true, Forced: true, Reason: "recovered from the seed"}
	c.Guard.Prove()
	c.goOnChain(&resolution{Rescan: &chain.Cursor{Height: env.Height}}).start(s)
	return c
}

// Recovers reports whether the channel came from Recover.
func (c *Channel) Recovers() bool { return c.resolved().Rescan != nil }

// StandsFor returns the commitment of a stand-in, or nil.
func StandsFor(c *Channel) *stray.Commitment {
	if !c.Recovers() || c.resolver().frozen.Found == nil {
		return nil
	}
	return &c.resolver().frozen.Found.Commitment
}

// Identify tells a stand-in which channel it stands for.
func (c *Channel) Identify(peer ln.NodeID, k *onchain.Backup) {
	r := c.resolver()
	c.Peer, c.ID, r.unsavedFrozen = peer, k.ID, true
	r.monitor.Identify(peer, k)
}

// Backup returns what a peer keeps for us, in case we lose our disk after closing the channel.
func (c *Channel) Backup() onchain.Backup {
	return onchain.Backup{
		ID: c.ID, Salt: c.Salt, PaymentKey: c.PaymentKey, WeOpened: c.Opener, Delay: c.Local.Delay,
		Revocation: c.Remote.Revocation, Payment: c.Remote.Payment,
	}
}

// KeyHint returns what a light phone needs besides the Backup.
func KeyHint(c *Channel) onchain.KeyHint {
	newest := c.Funding.KeyIndex
	for k := range c.Splicer.Candidates {
		newest = max(newest, k.KeyIndex)
	}
	return onchain.HintAt(c.Funding.KeyIndex, newest)
}

// Accounts names the closing transactions that the channel takes care of.
func (c *Channel) Accounts(add func(chainhash.Hash)) {
	if r := c.resolver(); r != nil {
		add(r.monitor.ClosedBy())
		for _, id := range r.monitor.Claimed() {
			add(id)
		}
	}
}

// Reestablishes reports whether the channel still begins each connection by comparing histories.
func (c *Channel) Reestablishes() bool { return c.Stored() && c.offChain() }

// NeedsPeerToClose reports whether, given the peer's numbers, only its commitment can end the channel.
func (c *Channel) NeedsPeerToClose(m *lnwire.ChannelReestablish) bool {
	return c.Stored() && !c.Recovers() && (c.onlyPeerCanClose() || !c.spent() && errors.Is(c.checkNumbers(m), errBehind))
}

// LostHTLCs counts the HTLCs in a stand-in's commitment. Anybody can pay us in the shape of one, so on a
// disk that may be sound it takes a backup to show that it was a channel.
func (c *Channel) LostHTLCs() int {
	if !c.Recovers() || c.resolver().frozen.Found == nil || !c.env.FromSeed && c.ID == (ln.ChannelID{}) {
		return 0
	}
	return c.resolver().frozen.Found.HTLCs
}

// Listed reports whether the operator is shown the channel. A stand-in is while it has found or lost money, and
// one that its opener has given up is once its funding is mined.
func (c *Channel) Listed() bool {
	p := c.Progress()
	if c.forgotten() || c.Opening.GivenUp != "" && c.Opening.Unfunded() {
		return false
	}
	return c.Stored() && (!c.Recovers() || p.Pending+p.Swept > 0 || len(c.resolved().Shortfalls) > 0)
}

// PaymentKeys deals the first Size keys of the key ring's pool out to a node's founding shards. A commitment that
// pays one of them is for the slots of that shard to account for.
type PaymentKeys struct {
	Layout slot.Layout
	Size   int
}

// Count says how many a founding shard has.
func (p PaymentKeys) Count(shard int) int {
	return max(1, (p.Size-shard+int(p.Layout)-1)/int(p.Layout))
}

// Key returns a founding shard's nth, from 0 to Count-1.
func (p PaymentKeys) Key(shard, n int) keys.PaymentKey {
	return keys.PaymentKey(1 + shard + n*int(p.Layout))
}

// Slots returns those whose channels may use a key.
func (p PaymentKeys) Slots(key keys.PaymentKey) slot.Set {
	return slot.Set{p.Layout.Shard((int(key) - 1) % int(p.Layout))}
}

// draw returns keys.ByPeer if there are none.
func (p PaymentKeys) draw(env *Env, peer ln.NodeID) keys.PaymentKey {
	if p.Size == 0 {
		return keys.ByPeer
	}
	shard := p.Layout.ShardOf(p.Layout.OfKey(peer[:]))
	return p.Key(shard, int(env.Rand.Uint64()%uint64(p.Count(shard))))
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
