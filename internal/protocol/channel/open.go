package channel

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/protocol/channel/base"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
	"harborlane.example/spliced/internal/protocol/channel/events"
	"harborlane.example/spliced/internal/protocol/channel/fees"
	"harborlane.example/spliced/internal/protocol/letters"
)

// smallChannel is the limit for a peer without option_support_large_channel.
const smallChannel ln.Sat = 1 << 24

// announceChannel is the flag of open_channel that makes a channel public.
const announceChannel = 1

// opening takes the channel from open_channel to channel_ready, and is then kept as the record of how it began.
type opening struct {
	// Ticket is the opener's name for the request that made it.
	Ticket letters.Ticket `cbor:"1,keyasint"`
	TempID ln.ChannelID   `cbor:"2,keyasint"`
	Start  op.Start       `cbor:"3,keyasint"`
	// Since is the height at which it began, and Height that at which its funding was mined.
	Since  int32 `cbor:"4,keyasint"`
	Height int32 `cbor:"5,keyasint"`
	// Undated says that it began while we could not see the chain, so that Since may be far too low.
	Undated   bool       `cbor:"6,keyasint,omitzero"`
	Depth     uint32     `cbor:"7,keyasint"`
	ShortID   ln.ShortID `cbor:"8,keyasint"`
	ReadySent bool       `cbor:"9,keyasint"`
	ReadyGot  bool       `cbor:"10,keyasint"`
	// ZeroConf is set if the channel's type has option_zeroconf.
	ZeroConf *zeroConf `cbor:"11,keyasint,omitzero"`
	// Aliased says that the channel's type has option_scid_alias.
	Aliased bool `cbor:"12,keyasint"`
	// GivenUp, if not empty, is why the channel closes as soon as its funding is mined.
	GivenUp string `cbor:"13,keyasint"`
	// Repays is what the peer's push pays back, until the funding is final.
	Repays []lnwire.Repayment `cbor:"14,keyasint,omitempty"`
	// PeerFixedID says that the peer keeps the short channel id that the funding had at its channel_ready.
	PeerFixedID bool `cbor:"15,keyasint,omitzero"`
	// Posted says that the ledger has Start.
	Posted bool `cbor:"20,keyasint,omitzero"`

	c *Channel
	// neverMined says that the accepter has searched enough blocks in vain. It is worked out again at each block.
	neverMined bool
}

func newChannel(env *Env, conn *Conn, peer ln.NodeID, alias ln.ShortID, capacity ln.Sat, ours ln.Msat, rate ln.FeeRate) *Channel {
	c := &Channel{env: env, phase: proposed}
	c.Alias, c.Peer, c.Hint.Node = alias, peer, peer
	c.attach()
	c.Opening = opening{Since: max(env.Height, env.Tip), Depth: chain.FinalDepth, c: c}
	c.beginSession(conn)
	c.session.live = true
	c.Salt = newSalt(env, alias)
	c.PaymentKey = env.PaymentKeys.draw(env, peer)
	c.Funding = &c.firstFunding
	c.commits.Open(&c.Terms, (*host)(c), &c.Funding.Funding, ours, rate)
	*c.Funding = base.NewFunding(&env.Node, &c.commits, c.serial())
	c.Funding.Capacity = capacity
	c.Local = commitments.Side{
		Party:       bolt3.Party{Basepoints: c.secrets().Basepoints(env.Curve), DustLimit: dustLimit},
		MaxInFlight: math.MaxUint64, MinHTLC: 1,
	}
	c.Remote.Delay, c.Remote.Reserve = cmp.Or(env.Delay, ServerDelay), max(min(capacity/100, maxReserve), maxDustLimit)
	return c
}

func (o *opening) terms(kind lnwire.Features) (lnwire.ChannelTerms, lnwire.ChannelKeys) {
	c := o.c
	l := &c.Local
	first, _ := c.commits.LocalPoints()
	return lnwire.ChannelTerms{
			DustLimit: l.DustLimit, MaxInFlight: l.MaxInFlight, Reserve: c.Remote.Reserve, HTLCMinimum: l.MinHTLC,
			ToSelfDelay: c.Remote.Delay, MaxAcceptedHTLCs: l.MaxHTLCs, UpfrontShutdown: &[]byte{}, ChannelType: &kind,
		}, lnwire.ChannelKeys{
			FundingKey: c.Funding.LocalKey, RevocationBasepoint: l.Revocation, PaymentBasepoint: l.Payment,
			DelayedBasepoint: l.Delayed, HTLCBasepoint: l.HTLC, FirstPoint: first,
		}
}

// channelType is the one kind of channel that we make, named by alias only if the peer can do that and the channel is private.
func (o *opening) channelType() lnwire.Features {
	if o.ZeroConf != nil {
		return lnwire.AnchorChannel().Require(lnwire.ScidAlias, lnwire.ZeroConf)
	}
	if o.c.session.conn.Init.Has(lnwire.ScidAlias) && !o.c.Routing.IsPublic() {
		return lnwire.AnchorChannel().Require(lnwire.ScidAlias)
	}
	return lnwire.AnchorChannel()
}

// takeTerms checks and adopts what the peer announced.
func (o *opening) takeTerms(t lnwire.ChannelTerms, k lnwire.ChannelKeys) error {
	c := o.c
	switch {
	case t.ChannelType == nil || !t.ChannelType.Equal(lnwire.AnchorChannel()) && !t.ChannelType.Equal(o.channelType()):
		return errors.New("channel_type must be anchors with zero-fee HTLC transactions")
	case t.DustLimit < dustLimit || t.DustLimit > maxDustLimit:
		return fmt.Errorf("dust_limit_satoshis must be from %d to %d", dustLimit, maxDustLimit)
	case t.Reserve < dustLimit || t.Reserve > max(c.Funding.Capacity/10, maxDustLimit):
		return errors.New("channel_reserve_satoshis must be above the dust limit, and at most 10% of the channel")
	case t.ToSelfDelay > maxSelfDelay:
		return fmt.Errorf("to_self_delay must be at most %d", maxSelfDelay)
	case t.MaxAcceptedHTLCs == 0 || t.MaxAcceptedHTLCs > fees.MaxHTLCs:
		return fmt.Errorf("max_accepted_htlcs must be from 1 to %d", fees.MaxHTLCs)
	case k.PaymentBasepoint == c.Local.Payment || c.env.isOwnKey(k.PaymentBasepoint) || k.DelayedBasepoint == c.Local.Delayed:
		// The outputs of the two balances are how the chain shows whose commitment it holds. See also isOwnKey.
		return errors.New("a basepoint is our own")
	}
	for _, p := range []curve.Point{k.FundingKey, k.RevocationBasepoint, k.PaymentBasepoint, k.DelayedBasepoint, k.HTLCBasepoint} {
		if !curve.Valid(p) {
			return errors.New("a key is not on the curve")
		}
	}
	if err := c.commits.SetFirstPoint(k.FirstPoint); err != nil {
		return err
	}
	r := &c.Remote
	r.Basepoints = bolt3.Basepoints{Revocation: k.RevocationBasepoint, Payment: k.PaymentBasepoint, Delayed: k.DelayedBasepoint, HTLC: k.HTLCBasepoint}
	r.DustLimit, r.MaxInFlight, r.MaxHTLCs, r.MinHTLC = t.DustLimit, t.MaxInFlight, t.MaxAcceptedHTLCs, t.HTLCMinimum
	c.Local.Delay, c.Local.Reserve = t.ToSelfDelay, t.Reserve
	c.Funding.RemoteKey, c.Funding.Stake = k.FundingKey, commitments.Stake{LocalReserve: t.Reserve, RemoteReserve: r.Reserve}
	o.Aliased = t.ChannelType.Has(lnwire.ScidAlias)
	return nil
}

// checkFunds is BOLT 2's check that the opener can pay for the first commitment, and that one side
// starts above its reserve.
func checkFunds(capacity ln.Sat, push ln.Msat, rate ln.FeeRate) error {
	left := capacity.Msat() - push - bolt3.Cost(rate, 0).Msat()
	switch {
	case capacity < MinCapacity:
		return fmt.Errorf("a channel must hold at least %d sat", MinCapacity)
	case left < 0:
		return errors.New("the opener keeps too little to pay the commitment fee")
	case max(left, push).Sat() <= capacity/10:
		return errors.New("the commitment fee would take most of the channel")
	}
	return nil
}

// Propose starts to open a channel. It raises Accepted and then FundingSigned, or OpenFailed.
// first is what the payment that buys a zero-conf channel will bring the peer, or zero.
func Propose(env *Env, conn *Conn, alias ln.ShortID, ticket letters.Ticket, n op.NewChannel, repays []lnwire.Repayment, first ln.Sat) (*Channel, error) {
	rate := fees.OpeningRate(&env.Node, conn.Init, n.Capacity)
	if checkFunds(n.Capacity, n.Push, rate) != nil {
		rate = fees.CommitRate(&env.Node)
	}
	switch err := checkFunds(n.Capacity, n.Push, rate); {
	case err != nil:
		return nil, err
	case !conn.Init.Has(lnwire.Anchors):
		return nil, errors.New("the peer does not support anchor channels")
	case n.ZeroConf && !conn.Init.Has(lnwire.ZeroConf):
		return nil, errors.New("the peer does not support zero-conf channels")
	case n.Capacity >= smallChannel && !conn.Init.Has(lnwire.LargeChannels):
		return nil, fmt.Errorf("the peer takes no channel of %d sat or more", smallChannel)
	}
	c := newChannel(env, conn, n.Peer, alias, n.Capacity, n.Capacity.Msat()-n.Push, rate)
	_, _ = env.Rand.Read(c.ID[:])
	c.Opener, c.Opening.Ticket, c.Opening.TempID = true, ticket, c.ID
	c.Opening.Start.Capacity = n.Capacity // the allowance follows it
	c.allowance.Open()
	if n.ZeroConf {
		c.Opening.ZeroConf = new(zeroConf)
	}
	if n.ZeroConf && first > 0 || (n.ZeroConf || n.Repays != 0) && smallReserve(conn.Init) {
		c.Remote.Reserve = min(c.Remote.Reserve, BuyersReserve(conn.Init, first))
	}
	m := &lnwire.OpenChannel{On: c.on(), Chain: env.Chain, Funding: n.Capacity, Push: n.Push, FeeRate: rate, Repays: covered(repays, n.Push)}
	if env.Named.Routes(n.Peer) && !n.ZeroConf {
		makePublic(c)
		m.Flags = announceChannel
	}
	m.ChannelTerms, m.ChannelKeys = c.Opening.terms(c.Opening.channelType())
	c.send(m)
	return c, nil
}

// Expected says why we expect a channel from a peer. Our rules on what to accept do not bind such a one.
type Expected struct {
	// Ordered says that we have bought one, and trust the peer to fund it. Owed says that this one brings money that we are owed.
	Ordered, Owed bool
}

// Accept answers a peer's proposal, or says why not.
func Accept(env *Env, conn *Conn, alias ln.ShortID, peer ln.NodeID, m *lnwire.OpenChannel, expected Expected) (*Channel, error) {
	zero, public := m.ChannelType != nil && m.ChannelType.Has(lnwire.ZeroConf), m.Flags&announceChannel != 0
	switch err := checkFunds(m.Funding, m.Push, m.FeeRate); {
	case m.Chain != env.Chain:
		return nil, errors.New("that is not our chain")
	case zero && !expected.Ordered:
		return nil, errors.New("channel_type has option_zeroconf, and we have ordered no channel from this peer")
	case public && !env.Named.Routes(peer):
		return nil, errors.New("we take only private channels")
	case public && m.ChannelType != nil && (zero || m.ChannelType.Has(lnwire.ScidAlias)):
		return nil, errors.New("the channel_type of a public channel must have neither option_scid_alias nor option_zeroconf")
	case m.FeeRate < ln.MinFeeRate || m.FeeRate > fees.MaxCommitRateOf(&env.Node, conn.Init):
		return nil, fmt.Errorf("feerate_per_kw must be from %d to %d", ln.MinFeeRate, fees.MaxCommitRateOf(&env.Node, conn.Init))
	case m.DustLimit > m.Reserve:
		return nil, errors.New("dust_limit_satoshis is above channel_reserve_satoshis")
	case zero && conn.Init.Coordinator && smallReserve(conn.Init) && m.Reserve > dustLimit:
		return nil, fmt.Errorf("channel_reserve_satoshis is above the %d that was quoted", dustLimit)
	case err != nil:
		return nil, err
	}
	if err := env.Accept.CheckOpen(peer, m.Funding); err != nil && !zero && !expected.Owed {
		return nil, err
	}
	c := newChannel(env, conn, peer, alias, m.Funding, m.Push, m.FeeRate)
	c.allowance.Open()
	if public {
		makePublic(c)
	}
	if zero {
		c.Opening.ZeroConf, c.Opening.Depth = new(zeroConf), 0
	}
	if err := c.Opening.takeTerms(m.ChannelTerms, m.ChannelKeys); err != nil {
		return nil, err
	}
	c.ID, c.Opening.TempID = m.ID, m.ID
	c.enter(accepted)
	c.Opening.Repays = covered(m.Repays, m.Push)
	answer := &lnwire.AcceptChannel{On: c.on(), MinimumDepth: c.Opening.Depth}
	answer.ChannelTerms, answer.ChannelKeys = c.Opening.terms(*m.ChannelType)
	c.send(answer)
	return c, nil
}

// Named reports whether a message with that id is for this channel.
func (c *Channel) Named(id ln.ChannelID) bool {
	return c.ID == id && !c.Recovers() || !c.Stored() && c.Opening.TempID == id
}

// Unfunded reports whether the channel's funding has yet to be mined, and is not taken on trust.
func (o *opening) Unfunded() bool {
	return o.Height == 0 && (!o.ReadySent || !o.ReadyGot || o.ZeroConf == nil)
}

// Unproven reports whether all that we know of the channel's money is the word of the peer that opened it.
func (o *opening) Unproven() bool {
	c := o.c
	return !c.Opener && !c.Recovers() && !c.Gone() && o.Unfunded()
}

// receive refuses the channel, not the connection, when the peer's terms or signature are bad.
func (o *opening) receive(m lnwire.Message) error {
	c := o.c
	err := fmt.Errorf("unexpected %v", m.Type())
	switch m := m.(type) {
	case *lnwire.AcceptChannel:
		if c.phase == proposed {
			err = o.receiveAccept(m)
		}
	case *lnwire.FundingCreated:
		if c.phase == accepted && !c.Opener {
			err = o.receiveFundingCreated(m)
		}
	case *lnwire.FundingSigned:
		if c.phase == created {
			err = o.begin(m.Signature)
			if err == nil {
				c.raise(&events.FundingSigned{})
			}
		}
	}
	if err != nil {
		c.Abandon(err.Error())
	}
	return nil
}

func (o *opening) receiveAccept(m *lnwire.AcceptChannel) error {
	c := o.c
	if m.MinimumDepth > maxDepth {
		return fmt.Errorf("minimum_depth must be at most %d", maxDepth)
	}
	if o.ZeroConf != nil && m.MinimumDepth != 0 {
		return errors.New("minimum_depth must be 0 with option_zeroconf")
	}
	if m.ChannelType != nil && !m.ChannelType.Equal(o.channelType()) {
		return errors.New("channel_type is not the one that we proposed")
	}
	if m.DustLimit > c.Remote.Reserve {
		return errors.New("dust_limit_satoshis is above the channel_reserve_satoshis that we asked for")
	}
	if err := o.takeTerms(m.ChannelTerms, m.ChannelKeys); err != nil {
		return err
	}
	o.Depth = max(o.Depth, m.MinimumDepth)
	c.enter(accepted)
	c.raise(&events.Accepted{Output: c.Funding.TxOut()})
	return nil
}

// Fund tells an accepted proposal its funding output.
func (o *opening) Fund(at wire.OutPoint) {
	c := o.c
	if c.phase != accepted {
		return
	}
	o.fundAt(at)
	c.send(&lnwire.FundingCreated{On: c.on(), TxID: at.Hash, Index: uint16(at.Index), Signature: c.commits.SignFirst(&c.Funding.Funding).Commit})
	c.ID = ln.NewChannelID(at)
	c.enter(created)
}

// fundAt names the first funding output.
func (o *opening) fundAt(at wire.OutPoint) {
	c := o.c
	c.Funding.OutPoint = at
	o.Start = op.Start{TxID: at.Hash, Capacity: c.Funding.Capacity, Share: c.Balance(), At: c.env.Date()}
	o.Start.Repaid = o.repaidReceipts()
}

func (o *opening) receiveFundingCreated(m *lnwire.FundingCreated) error {
	c := o.c
	o.fundAt(wire.OutPoint{Hash: m.TxID, Index: uint32(m.Index)})
	if err := o.begin(m.Signature); err != nil {
		return err
	}
	o.Since = max(o.Since, c.env.Height, c.env.Tip) // The funding can be broadcast only from now.
	o.Undated = c.env.ChainUnsynced
	c.ID = ln.NewChannelID(c.Funding.OutPoint)
	c.send(&lnwire.FundingSigned{On: c.on(), Signature: c.commits.SignFirst(&c.Funding.Funding).Commit})
	return nil
}

// begin takes the signature on our first commitment. From then on the channel is stored.
func (o *opening) begin(sig curve.Signature) error {
	c := o.c
	if err := c.commits.AcceptFirst(&c.Funding.Funding, bolt3.Sigs{Commit: sig}); err != nil {
		return err
	}
	c.enter(confirming{})
	return nil
}

// Abandon drops a channel whose funding transaction will never be broadcast, and tells the peer.
func (c *Channel) Abandon(reason string) {
	c.send(&lnwire.Error{On: c.on(), Data: []byte(reason)})
	c.forget(op.Errorf(op.Rejected, "%s", reason))
}

func (c *Channel) forget(why *op.Error) {
	if c.Opener {
		c.raise(&events.OpenFailed{Err: why})
	}
	c.Closing.Reason, c.session = why.Message, nil
	c.enter(ended{last: c.resolver(), forgotten: true})
}

// findFunding looks in a block for the first funding. One with the wrong script or amount, or in a
// coinbase, counts as never mined, and ends a channel that does not wait for it.
func (o *opening) findFunding(b *chain.Block) {
	c := o.c
	at := c.Funding.OutPoint
	before := o.ShortID
	if o.Height >= b.Height {
		o.Height = 0
	}
	if tx := b.Tx(at.Hash); tx != nil && o.fundedBy(tx) {
		o.Height, o.ShortID = b.Height, ln.NewShortID(uint32(b.Height), uint32(tx.Index), uint16(at.Index))
		if o.ShortID != before { // or a replay has only read it again
			o.Start.At = c.env.Date()
		}
		if o.ShortID != before && before != 0 {
			o.noteFundingMoved()
		}
	} else if o.Unconfirmed() && (tx != nil || o.spentWithoutUs(b)) {
		o.refuseFunding()
		return
	}
	if o.Undated {
		o.Since, o.Undated = max(o.Since, b.Height), o.Height == 0 && (c.env.ChainUnsynced || b.Height < c.env.Tip)
	}
	mayBeHidden := b.Filter != nil && c.env.ChainUnsynced
	o.neverMined = o.Height == 0 && !c.Opener && b.Height > o.Since+forgetAfter && !mayBeHidden
	if o.neverMined && o.Unfunded() {
		c.Abandon("the funding transaction did not confirm")
	}
}

func (o *opening) fundedBy(tx *chain.Tx) bool {
	index, want := o.c.Funding.OutPoint.Index, o.c.Funding.TxOut()
	return tx.Index > 0 && int(index) < len(tx.TxOut) && tx.TxOut[index].Value == want.Value && string(tx.TxOut[index].PkScript) == string(want.PkScript)
}

func (o *opening) advance() {
	c := o.c
	if o.GivenUp != "" {
		c.failIfFunded(o.GivenUp)
	} else if o.peerListens() && !o.ReadySent && o.mayBeReady() {
		o.ReadySent = true
		o.sendReady()
		o.activate()
	}
}

// peerListens reports whether channel_ready may go. lnd sends no channel_reestablish for a pending channel until it has that.
func (o *opening) peerListens() bool {
	c := o.c
	return c.Online() || c.session != nil && c.Profile().Has(commitments.AwaitsChannelReady) && o.ReadyGot
}

func (o *opening) sendReady() {
	c := o.c
	_, next := c.commits.LocalPoints()
	c.send(&lnwire.ChannelReady{On: c.on(), NextPoint: next, Alias: new(c.Alias), Estimate: c.rates.TellEstimate()})
}

func (o *opening) receiveReady(m *lnwire.ChannelReady) error {
	c := o.c
	if o.ReadyGot {
		return nil
	}
	if err := c.commits.SetSecondPoint(m.NextPoint); err != nil {
		return err
	}
	if m.Alias != nil {
		c.Hint.Channel = *m.Alias
	}
	c.rates.ReceiveEstimate(m.Estimate)
	o.ReadyGot = true
	o.notePeerReady()
	o.activate()
	return nil
}

func (o *opening) activate() {
	c := o.c
	if !o.ReadySent || !o.ReadyGot {
		return
	}
	if c.Hint.Channel == 0 {
		c.Hint.Channel = o.ShortID
	}
	c.enter(open{})
	c.coop.ChannelReady()
	c.rates.RaiseFeeFloor()
	c.answerTo(o.ShortID)
}
