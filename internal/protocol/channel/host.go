package channel

import (
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/protocol/channel/base"
	"harborlane.example/spliced/internal/protocol/channel/closing"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
	"harborlane.example/spliced/internal/protocol/channel/deadlines"
	"harborlane.example/spliced/internal/protocol/channel/events"
	"harborlane.example/spliced/internal/protocol/channel/fees"
	"harborlane.example/spliced/internal/protocol/channel/pacing"
	"harborlane.example/spliced/internal/protocol/channel/splicing"
)

// host is a Channel as its parts see it. Each declares in an interface what it uses.
type host Channel

// For commitments.

func (h *host) Curve() *curve.Batch { return h.env.Curve }

func (h *host) Secrets() *bolt3.Secrets { return (*Channel)(h).secrets() }

func (h *host) FundingKey(index uint64) curve.Scalar { return h.env.Ring.Funding(h.Salt, index) }

func (h *host) Committed(list []*commitments.HTLC) { (*Channel)(h).passOn(list) }

func (h *host) Withdrawn(x *commitments.HTLC) { (*Channel)(h).takeBack(x) }

func (h *host) Removed(list []*commitments.HTLC) {
	for _, x := range list {
		(*Channel)(h).retire(x)
		(*Channel)(h).reportCollected(x)
	}
	(*Channel)(h).remember(list)
	(*Channel)(h).keepReceipts(list)
}

// For any part.

func (h *host) Alias() ln.ShortID            { return h.slowState.Alias }
func (h *host) On() lnwire.On                { return (*Channel)(h).on() }
func (h *host) Peer() ln.NodeID              { return h.slowState.Peer }
func (h *host) Funding() *base.FundingOutput { return h.slowState.Funding }
func (h *host) Online() bool                 { return (*Channel)(h).Online() }
func (h *host) Serial() uint64               { return (*Channel)(h).serial() }
func (h *host) Raise(event events.Event)     { (*Channel)(h).raise(event) }
func (h *host) ViewChanged()                 { h.unsaved.view = true }

func (h *host) Conn() *Conn {
	if h.session == nil {
		return nil
	}
	return h.session.conn
}

// For splicing.

func (h *host) Adopt(f *base.FundingOutput) { (*Channel)(h).adopt(f) }
func (h *host) AnswerTo(id ln.ShortID)      { (*Channel)(h).answerTo(id) }
func (h *host) Hurry()                      { h.pacer.Hurry() }
func (h *host) Reconnect(reason string)     { (*Channel)(h).restart(reason) }
func (h *host) Position() *risk.Position    { return (*Channel)(h).position() }
func (h *host) LacksCommitment() bool       { return (*Channel)(h).lacksCommitment() }

func (h *host) Condition() splicing.Condition {
	c := (*Channel)(h)
	return splicing.Condition{
		Status: c.Status(), Active: c.isOpen(), Gone: c.Gone(), Freshness: c.Guard.Freshness(),
		Closing: c.Closing.Wanted, PeerShutDown: c.coop.PeerShutDown(),
		ZeroConf: c.Opening.ZeroConf != nil, Unconfirmed: c.Opening.Unconfirmed(), Unpaid: c.Opening.Unpaid() || c.Opening.SeemsUnpaid(),
	}
}

// For pacing and deadlines.

func (h *host) Draining() bool      { return h.pause.Paused() || h.Closing.Wanted }
func (h *host) SpliceDue() bool     { return h.Request != nil || h.HasCandidates() }
func (h *host) HasCandidates() bool { return h.Splicer.CandidateCount() > 0 }
func (h *host) NeedsPrepaid() bool  { return h.rates.NeedsPrepaid() }

// For fees.

func (h *host) Outline() risk.Commitments                { return (*Channel)(h).outline() }
func (h *host) Room(rate ln.FeeRate) commitments.Room    { return h.Splicer.Room(rate) }
func (h *host) PlannedStakes() (_, _ *commitments.Stake) { return h.Splicer.PlannedStakes() }
func (h *host) Lingers() bool                            { return !h.pacer.LingersUntil().IsZero() }
func (h *host) ShutDown() bool                           { return h.Closing.Sealed() || h.coop.PeerShutDown() }
func (h *host) AllowanceLapsed() bool                    { return h.watch.AllowanceLapsed() }
func (h *host) Limits() *risk.Policy                     { return h.limits }
func (h *host) ReviewRisk()                              { h.watch.NoteRise() }

// For closing.

func (h *host) Fundings() []*base.FundingOutput { return (*Channel)(h).fundings() }
func (h *host) WantClose(reason string)         { (*Channel)(h).wantClose(reason) }
func (h *host) RepeatSigned()                   { h.session.repeatSigned() }
func (h *host) Object(reason string)            { (*Channel)(h).object(reason) }
func (h *host) PeerObjects(reason string)       { (*Channel)(h).noteDispute(reason).theirs++ }
func (h *host) Fail(reason string)              { (*Channel)(h).fail(reason) }

func (h *host) Renegotiate(reason string) {
	if c := (*Channel)(h); c.session.conn.Init.Has(lnwire.Resets) {
		c.restart(reason)
	}
}

func (h *host) FailQueuedSplice() { h.Splicer.FailQueued() }

func (h *host) Standing() closing.Standing {
	c := (*Channel)(h)
	return closing.Standing{
		Opening: c.offChain() && !c.isOpen(), OnChain: c.onChain(), Gone: c.Gone(),
		Mined: c.Opening.Height != 0, Spent: c.spent(), HasHTLCs: c.HasHTLCs(),
	}
}

// attach joins the parts of a new or decoded channel.
func (c *Channel) attach() {
	parts := base.Parts{Node: &c.env.Node, Terms: &c.Terms, Commits: &c.commits, Pause: &c.pause, Purse: &c.Purse, Guard: &c.Guard}
	h := (*host)(c)
	c.Opening.c = c
	c.limits = risk.Trusting(c.env.Named[c.Peer].Risk)
	if c.Routing != nil {
		c.Routing.c = c
	}
	c.pacer = pacing.NewPacer(h, parts)
	c.rates = fees.NewRates(h, parts, &c.Fees)
	c.allowance = fees.NewAllowance(&c.rates)
	c.watch = deadlines.NewWatch(h, parts, &c.Deadlines)
	c.coop = closing.NewCooperative(h, parts, &c.Closing)
	c.Splicer.Attach(h, parts, &c.State)
}
