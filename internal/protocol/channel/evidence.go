package channel

import (
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/protocol/stray"
)

// The opener names a channel's funding, and with it the channel's id. It can name any outpoint: another channel's, a coin of
// ours, or one of its own. So neither of those, nor a spend of the outpoint, proves anything until a block has shown an output
// with the channel's two keys, and one of them is not ours. See journal/what-a-funding-proves.md.

// onlyNamed reports whether the first funding is no more than an outpoint that the peer has named.
func (o *opening) onlyNamed() bool { return o.Height == 0 && !o.c.Opener && !o.c.Recovers() }

// isOwnKey reports whether a peer's payment basepoint is one that we put into our own channels. A peer with two node ids can
// hand the messages of one channel back as another's, and we would sign for both ends. That works only with our basepoint,
// since each commitment pays to one of the two. Only a hub has anything to lose by it, so a phone derives no keys for this.
func (env *Env) isOwnKey(payment curve.Point) bool {
	return env.Coordinator && env.Ring.InPool(payment)
}

// bothEndsOurs reports whether an earlier release has opened such a channel.
func (c *Channel) bothEndsOurs() bool {
	if c.Recovers() {
		return c.env.isOwnKey(c.resolver().frozen.Them.Payment)
	}
	return c.env.isOwnKey(c.Remote.Payment)
}

const bothEndsAlarm = "the peer has handed our own keys back to us, so this node is both ends of the channel; force-close it"

// ownsItsID reports whether no other peer's channel can rightly have this one's id.
func (c *Channel) ownsItsID() bool { return !c.Opening.onlyNamed() && !c.bothEndsOurs() }

// mayClose reports whether a spend of one of the channel's outpoints can be its close.
func (o *opening) mayClose(tx *wire.MsgTx) bool {
	signedByUs := func(in *wire.TxIn) bool { return slices.Contains(stray.Signers(in), o.c.Funding.LocalKey) }
	return !o.onlyNamed() || slices.ContainsFunc(tx.TxIn, signedByUs)
}
