package base

import (
	"strings"
	"time"

	"harborlane.example/spliced/internal/bolt/lnwire"
)

// Conn is one connection to a peer, shared by all its channels.
type Conn struct {
	// Init has only the peer's features and Coordinator, and other connections may share it.
	Init *lnwire.Init
	// Link is asked how slow the connection is.
	Link interface{ RoundTrip() time.Duration }
	// Out holds the messages to send, in order.
	Out []lnwire.Message
	// HangUp, once set, says why the connection must end after Out is sent.
	HangUp string
	// Riding counts the preimages in Out that wait for a revocation.
	Riding int
	// Noticed counts those that the peer has had in a notice, which wait for any next write.
	Noticed int
	// Drafts counts those of settlements that the peer has yet to answer.
	Drafts DraftWindow
	// room is what Out usually points to.
	room [8]lnwire.Message
}

// Ended reports whether either end has hung up. It takes a nil Conn.
func (c *Conn) Ended() bool { return c != nil && c.HangUp != "" }

// Sent empties Out.
func (c *Conn) Sent() {
	clear(c.room[:])
	c.Out, c.Riding, c.Noticed = c.room[:0], 0, 0
}

// Urgent reports whether Out holds anything but new HTLCs and preimages that may wait. The HTLCs are of no use to the
// peer until the signature that follows them, so they can share its socket write.
func (c *Conn) Urgent() bool {
	others := 0
	for _, m := range c.Out {
		if t := m.Type(); t != lnwire.TypeUpdateAddHTLC && t != lnwire.TypeUpdateAddShort {
			others++
		}
		if others > c.Riding+c.Noticed {
			return true
		}
	}
	return false
}

// ReadAbort returns the reason in a message from the peer.
func ReadAbort(code lnwire.AbortCode, text string) lnwire.Abort {
	return lnwire.Abort{Code: code, Text: PeerText(text)}
}

// PeerText makes a peer's words safe to store and show.
func PeerText[T string | []byte](text T) string {
	const limit = 200
	return strings.Map(func(r rune) rune {
		if r < ' ' || r > '~' {
			return '?'
		}
		return r
	}, string(text[:min(len(text), limit)]))
}

// Send queues messages, unless c is nil. What matters is repeated on the next connection.
func (c *Conn) Send(messages ...lnwire.Message) {
	if c != nil {
		c.Out = append(c.Out, messages...)
	}
}

// Foreign reports whether a peer is of another implementation.
func Foreign(peer *lnwire.Init) bool {
	return !peer.Has(lnwire.Settlements) && !peer.Has(lnwire.SharedFee)
}
