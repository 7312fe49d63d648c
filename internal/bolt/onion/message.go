package onion

import (
	"errors"
	"fmt"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/crypto/curve"
)

// LargeMessageSize is that of an onion message's packet if PaymentSize is too small. With only two sizes, a size says little.
const LargeMessageSize = 32834

// ContentType is the record in which an onion message has its content.
type ContentType uint64

// The contents that BOLT 12 defines.
const (
	InvoiceRequest ContentType = 64
	Invoice        ContentType = 66
	InvoiceError   ContentType = 68
)

// Content is what an onion message brings its recipient.
type Content struct {
	// Type is zero if it has none that we know.
	Type ContentType
	Body []byte
	// ReplyPath is nil unless the sender wants an answer.
	ReplyPath *ln.BlindedPath
}

// messagePayload is BOLT 4's onionmsg_tlv.
type messagePayload struct {
	Content
	data []byte
}

func (p *messagePayload) layout(c *lnwire.Coder) (unknown []lnwire.Record, _ error) {
	if lnwire.Optional(c, 2, &p.ReplyPath) {
		c.BlindedPath(p.ReplyPath)
		checkPathKey(c, p.ReplyPath.Key)
	}
	requireRecord(c, 4, "encrypted_recipient_data")
	c.Rest(&p.data)
	for _, t := range []ContentType{InvoiceRequest, Invoice, InvoiceError} {
		if !c.Record(uint64(t), p.Type == t) {
			continue
		}
		if c.Reading() && p.Type != 0 {
			c.Fail(errors.New("it has more than one content"))
		}
		p.Type = t
		c.Rest(&p.Body)
	}
	return c.Finish()
}

// BuildMessage makes the onion message for a path's introduction node. session is as for Build, and BuildMessage waits on b.
func BuildMessage(b *curve.Batch, session curve.Scalar, path *ln.BlindedPath, content Content) (*lnwire.OnionMessage, error) {
	hops := make([]Hop, len(path.Hops))
	for i, hop := range path.Hops {
		payload, c := messagePayload{data: hop.Data}, lnwire.NewWriter(nil)
		if i == len(hops)-1 {
			payload.Content = content
		}
		_, _ = payload.layout(c) // only reading fails
		hops[i] = Hop{Node: hop.Node, Payload: c.Bytes()}
	}
	size := PaymentSize
	if !Fits(size, hops) {
		size = LargeMessageSize
	}
	packet, _, err := Build(b, size, session, hops, nil)
	if err != nil {
		return nil, err
	}
	return &lnwire.OnionMessage{PathKey: path.Key, Packet: packet}, nil
}

// MessagePath blinds a path for onion messages through some nodes, the last of which is given last. It waits on b.
func MessagePath(b *curve.Batch, session curve.Scalar, nodes []ln.NodeID, last *HopData) (ln.BlindedPath, error) {
	hops := make([]Hop, len(nodes))
	for i, node := range nodes {
		data := last
		if i < len(nodes)-1 {
			data = &HopData{Next: &nodes[i+1]}
		}
		hops[i] = Hop{Node: node, Payload: data.Encode()}
	}
	return Blind(b, session, hops)
}

// Prepend returns a path for onion messages that goes through some nodes and then along another, which must name its
// introduction node by id. It waits on b.
func Prepend(b *curve.Batch, session curve.Scalar, nodes []ln.NodeID, path ln.BlindedPath) (ln.BlindedPath, error) {
	if len(nodes) == 0 {
		return path, nil
	}
	joined, err := MessagePath(b, session, nodes, &HopData{Next: &path.Introduction.Node, NextKey: &path.Key})
	joined.Hops = slices.Concat(joined.Hops, path.Hops)
	return joined, err
}

// PeeledMessage is what one node finds in an onion message.
type PeeledMessage struct {
	Data *HopData
	// Next is the message for the node that Data names. It is nil at the recipient, who has the Content.
	Next    *lnwire.OnionMessage
	Content Content
}

// PeelMessage opens the outer layer with the node's own key, and waits on b. After an error the message must be ignored.
func PeelMessage(b *curve.Batch, key curve.Scalar, m *lnwire.OnionMessage) (*PeeledMessage, error) {
	u, err := Unblind(b, key, m.PathKey)
	if err != nil {
		return nil, err
	}
	layer, code := Peel(b, u.Key, m.Packet, nil)
	if code != 0 {
		return nil, fmt.Errorf("the packet cannot be opened (%v)", code)
	}
	var payload messagePayload
	unknown, err := payload.layout(lnwire.NewReader(layer.Payload))
	if err != nil {
		return nil, err
	}
	data, err := u.Open(payload.data)
	switch {
	case err != nil:
		return nil, err
	case layer.Next == nil:
		return &PeeledMessage{Data: data, Content: payload.Content}, nil
	case payload.Type != 0 || payload.ReplyPath != nil || len(unknown) > 0 || len(data.PathID) > 0:
		return nil, errors.New("a layer that is not the last has the recipient's fields")
	case data.Next == nil && data.Channel == nil:
		return nil, errors.New("it names no next node")
	}
	return &PeeledMessage{Data: data, Next: &lnwire.OnionMessage{PathKey: u.NextKey(b, data), Packet: layer.Next}}, nil
}
