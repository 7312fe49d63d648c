package lnwire

import (
	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
)

// Init opens every connection.
type Init struct {
	GlobalFeatures Features
	Features       Features
	Networks       *[]chainhash.Hash
	RemoteAddr     *[]byte
	Coordinator    bool      // the sender runs settlements
	Version        Version   // the sender's newest
	Trampoline     ln.Policy // the sender's price for paying any invoice, if it does that
	Extension
}

func (m *Init) layout(c *Coder) {
	c.Var((*[]byte)(&m.GlobalFeatures))
	c.Var((*[]byte)(&m.Features))
	if Optional(c, 1, &m.Networks) {
		UntilEnd(c, m.Networks, func(c *Coder, h *chainhash.Hash) { c.Fixed(h[:]) })
	}
	if Optional(c, 3, &m.RemoteAddr) {
		c.Rest(m.RemoteAddr)
	}
	c.Flag(extensionRecord, &m.Coordinator)
	if c.Record(extensionRecord+2, m.Version != 0) {
		c.U16((*uint16)(&m.Version))
	}
	if c.Record(extensionRecord+10, m.Trampoline != ln.Policy{}) {
		c.Price(&m.Trampoline)
	}
}

// Has reports whether the sender offers or requires a feature.
func (m *Init) Has(f Feature) bool { return m.Features.Has(f) || m.GlobalFeatures.Has(f) }

// Error fails a channel, or all of them if the id is zero.
type Error struct {
	On
	Data []byte
	Extension
}

func (m *Error) layout(c *Coder) {
	m.code(c)
	c.Var(&m.Data)
}

// Warning reports a problem that does not fail a channel. A zero id means the connection.
type Warning struct {
	On
	Data []byte
	Extension
}

func (m *Warning) layout(c *Coder) {
	m.code(c)
	c.Var(&m.Data)
}

// Ping asks for a Pong of PongBytes bytes.
type Ping struct {
	PongBytes uint16
	Ignored   []byte
	Extension
}

func (m *Ping) layout(c *Coder) {
	c.U16(&m.PongBytes)
	c.Var(&m.Ignored)
}

// Pong answers a Ping.
type Pong struct {
	Ignored []byte
	Extension
}

func (m *Pong) layout(c *Coder) { c.Var(&m.Ignored) }
