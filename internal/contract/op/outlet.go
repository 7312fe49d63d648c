package op

import (
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
)

// Outlet is one of our open channels, as a payment that may be split over several sees it.
type Outlet struct {
	Channel ln.ShortID `cbor:"1,keyasint,omitzero"`
	Peer    ln.NodeID  `cbor:"2,keyasint,omitzero"`
	// Now is what it can send at once. Soon is what it can once any Hindrance has passed, and arriving money is signed for.
	Now       ln.Msat `cbor:"3,keyasint,omitzero"`
	Soon      ln.Msat `cbor:"4,keyasint,omitzero"`
	Hindrance Code    `cbor:"5,keyasint,omitzero"`
	// Price is the channel's Trampoline.
	Price ln.Policy `cbor:"6,keyasint,omitzero"`
}

// IsOutlet reports whether the channel can send, or will once it has opened.
func (c *Channel) IsOutlet() bool {
	return c.Status == ChannelOpen || c.Status == ChannelOpening && c.Local > 0
}

// Outlet describes a channel that is one.
func (c *Channel) Outlet() Outlet {
	o := Outlet{Channel: c.Alias, Peer: c.Peer, Soon: c.Spendable + c.Arriving, Price: c.Trampoline}
	switch {
	case c.Status == ChannelOpening:
		o.Hindrance, o.Soon = Unavailable, c.Local
	case !c.Online:
		o.Hindrance = PeerOffline
	case c.Paused:
		o.Hindrance = Paused
	default:
		o.Now = c.Spendable
	}
	return o
}

// Opening reports whether the channel has yet to open.
func (o *Outlet) Opening() bool { return o.Hindrance == Unavailable }

// Away reports whether it is opening or offline.
func (o *Outlet) Away() bool { return o.Opening() || o.Hindrance == PeerOffline }

func (o *Outlet) walk(w *codec.Walker) {
	codec.Number(w, &o.Channel)
	w.Array(o.Peer[:])
	codec.Number(w, &o.Now)
	codec.Number(w, &o.Soon)
	codec.Bytes(w, &o.Hindrance)
	walkPolicy(&o.Price, w)
}

// QuotePay asks for the PaymentQuote of a payment that no single hint can carry. It goes to the shard of the hash.
type QuotePay struct {
	Pay Pay
	// Failure says why no hint can: NotFound or InsufficientFunds.
	Failure Error
}

// Walk implements codec.Flat.
func (q *QuotePay) Walk(w *codec.Walker) {
	q.Pay.Walk(w)
	q.Failure.Walk(w)
}

// PaymentQuote is what a payment would cost.
type PaymentQuote struct {
	Amount ln.Msat `cbor:"1,keyasint,omitzero"`
	Fee    ln.Msat `cbor:"2,keyasint,omitzero"`
	Parts  int     `cbor:"3,keyasint,omitzero"`
	// Trampoline says that the hub would find the route.
	Trampoline bool `cbor:"4,keyasint,omitzero"`
}

func init() { codec.Register(codec.Messages{185: &QuotePay{}, 186: &PaymentQuote{}}) }
