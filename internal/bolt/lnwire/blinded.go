package lnwire

import (
	"errors"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/crypto/curve"
)

// Waypoint codes a sciddir_or_pubkey.
func (c *Coder) Waypoint(w *ln.Waypoint) {
	byChannel := w.Node == ln.NodeID{}
	if c.reading {
		byChannel = len(c.buf) > 0 && c.buf[0] < 2
	}
	if byChannel {
		c.U8(&w.Side)
		c.ShortID(&w.Channel)
	} else {
		c.Fixed(w.Node[:])
	}
}

// BlindedPath codes a blinded_path, and refuses one with no hops.
func (c *Coder) BlindedPath(p *ln.BlindedPath) {
	c.Waypoint(&p.Introduction)
	c.Fixed(p.Key[:])
	c.BlindedHops(&p.Hops, c.Var)
}

// BlindedHops codes a count and that many hops, whose data has its length in the form that data codes.
func (c *Coder) BlindedHops(hops *[]ln.BlindedHop, data func(*[]byte)) {
	n := uint8(len(*hops))
	c.U8(&n)
	if c.reading {
		if n == 0 {
			c.Fail(errors.New("a blinded path has no hops"))
		}
		if hold[ln.BlindedHop](c, int(n)); c.err != nil {
			return
		}
		*hops = make([]ln.BlindedHop, n)
	}
	for i := range *hops {
		c.Fixed((*hops)[i].Node[:])
		data(&(*hops)[i].Data)
	}
}

// PayInfo codes a blinded_payinfo. It reports whether the path can be used, which it cannot if it requires any feature.
func (c *Coder) PayInfo(p *ln.PaymentPath) (usable bool) {
	base, least, most := uint32(p.Policy.BaseFee), uint64(p.MinHTLC), uint64(p.MaxHTLC)
	var features Features
	c.U32(&base)
	c.U32(&p.Policy.FeePPM)
	c.U16(&p.Policy.ExpiryDelta)
	c.U64(&least)
	c.U64(&most)
	c.Var((*[]byte)(&features))
	if c.reading { // A payee that sets no maximum writes the largest number.
		all := uint64(ln.MaxMoney.Msat())
		p.Policy.BaseFee, p.MinHTLC, p.MaxHTLC = ln.Msat(base), ln.Msat(min(least, all)), ln.Msat(min(most, all))
	}
	_, requires := features.Unsupported(nil)
	return !requires
}

// OnionMessage carries an onion that belongs to no channel.
type OnionMessage struct {
	PathKey curve.Point
	Packet  []byte
	Extension
}

// Type implements Message.
func (*OnionMessage) Type() Type { return TypeOnionMessage }

func (m *OnionMessage) layout(c *Coder) {
	c.Fixed(m.PathKey[:])
	c.Var(&m.Packet)
}

// AskMessageRoutes asks a hub how an onion message can reach a node. It needs MessageRouting.
type AskMessageRoutes struct {
	// ID comes back in the answer.
	ID uint64
	To ln.Waypoint
	Extension
}

// Type implements Message.
func (*AskMessageRoutes) Type() Type { return TypeAskMessageRoutes }

func (m *AskMessageRoutes) layout(c *Coder) {
	c.U64(&m.ID)
	c.Waypoint(&m.To)
}

// MessageRoutes answers AskMessageRoutes.
type MessageRoutes struct {
	ID uint64
	// Routes has the best first. Each begins with a peer of the hub, and ends with the node that was asked for.
	// An empty route says that this is the hub itself.
	Routes [][]ln.NodeID
	Extension
}

// Type implements Message.
func (*MessageRoutes) Type() Type { return TypeMessageRoutes }

func (m *MessageRoutes) layout(c *Coder) {
	c.U64(&m.ID)
	List(c, &m.Routes, 2, func(c *Coder, route *[]ln.NodeID) {
		List(c, route, len(ln.NodeID{}), func(c *Coder, id *ln.NodeID) { c.Fixed(id[:]) })
	})
}

// OnionMessaging reports whether a type is onion_message, or one of those by which a route for one is found.
func (t Type) OnionMessaging() bool {
	return t == TypeOnionMessage || t == TypeAskMessageRoutes || t == TypeMessageRoutes
}
