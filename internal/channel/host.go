package channel

import (
	"harborlane.example/spliced/internal/bolt3"
	"harborlane.example/spliced/internal/channel/base"
	"harborlane.example/spliced/internal/channel/commitments"
	"harborlane.example/spliced/internal/channel/events"
	"harborlane.example/spliced/internal/channel/splicing"
	"harborlane.example/spliced/internal/curve"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/risk"
)

// host is a Channel as its parts see it. Each declares in an interface what it uses.
type host Channel

func (h *host) Curve() *curve.Batch { return h.env.Curve }

func (h *host) Secrets() *bolt3.Secrets { return (*Channel)(h).secrets() }

func (h *host) FundingKey(index uint64) curve.Scalar { return h.env.Ring.Funding(h.Salt, index) }

func (h *host) Committed(list []*commitments.HTLC) { (*Channel)(h).passOn(list) }

func (h *host) Withdrawn(x *commitments.HTLC) { (*Channel)(h).takeBack(x) }

func (h *host) Removed(list []*commitments.HTLC) {
	for _, x := range list {
		(*Channel)(h).retire(x)
	}
	(*Channel)(h).remember(list)
	(*Channel)(h).keepReceipts(list)
}

func (h *host) Alias() ln.ShortID            { return h.slowState.Alias }
func (h *host) ID() ln.ChannelID             { return h.slowState.ID }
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

func (h *host) Adopt(f *base.FundingOutput) { (*Channel)(h).adopt(f) }
func (h *host) AnswerTo(id ln.ShortID)      { (*Channel)(h).answerTo(id) }
func (h *host) SawBlockFound() bool         { return h.env.watched > 0 && h.env.missed == 0 }
func (h *host) TriedPeer() bool             { return h.env.triedPeers() }
func (h *host) Hurry()                      { (*Channel)(h).hurry() }
func (h *host) Reconnect(reason string)     { (*Channel)(h).restart(reason) }
func (h *host) Position() *risk.Position    { return (*Channel)(h).position() }
func (h *host) LacksCommitment() bool       { return (*Channel)(h).lacksCommitment() }

func (h *host) Condition() splicing.Condition {
	c := (*Channel)(h)
	return splicing.Condition{
		Status: c.Status(), Active: c.Stage == active, Gone: c.Gone(), Freshness: c.Guard.Freshness(),
		Closing: c.Closing.Wanted, PeerShutDown: c.session != nil && c.session.close.shutdown.Has(base.ByPeer),
		ZeroConf: c.Opening.ZeroConf != nil, Unconfirmed: c.Unconfirmed(), Unpaid: c.Unpaid(),
	}
}

// attach joins the parts of a new or decoded channel.
func (c *Channel) attach() {
	parts := base.Parts{Node: &c.env.Node, Terms: &c.Terms, Commits: &c.commits, Pause: &c.pause, Purse: &c.Purse}
	c.Splicer.Attach((*host)(c), parts, &c.State)
}
