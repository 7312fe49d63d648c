package api

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"math"
	"strings"

	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bip21"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/network/destination"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// parser turns the fields of one request into types, and keeps the first error.
type parser struct {
	node *node.Node
	err  error
}

func (s *service) parser() *parser { return &parser{node: s.node} }

func (p *parser) fail(field, format string, args ...any) {
	if p.err == nil {
		p.err = op.BadField(field, format, args...)
	}
}

// key is for the calls that would move money again if they were repeated without one.
func (p *parser) key(value string) string {
	if value == "" {
		p.fail("idempotency_key", "is required, so that repeating this call cannot do it twice; any new text will do")
	}
	return value
}

// clip shortens a caller's text for quoting in an error.
func clip(s string) string {
	const most = 200
	if len(s) > most {
		s = s[:most] + "..."
	}
	return text(s)
}

// hex fills into. It never quotes the value, which may be a preimage.
func (p *parser) hex(field, value string, into []byte) {
	decoded, err := hex.DecodeString(strings.TrimSpace(value))
	switch {
	case value == "":
		p.fail(field, "is required")
	case err != nil || len(decoded) != len(into):
		p.fail(field, "must be %d hex digits", 2*len(into))
	}
	copy(into, decoded)
}

func (p *parser) nodeID(field, value string) (id ln.NodeID) {
	p.hex(field, value, id[:])
	return id
}

// hub reads a node id that may be left out.
func (p *parser) hub(value string) (id ln.NodeID) {
	if value == "" {
		return id
	}
	return p.nodeID("node_id", value)
}

func (p *parser) hash(value string) (hash ln.Hash) {
	p.hex("payment_hash", value, hash[:])
	return hash
}

func (p *parser) alias(field, value string) ln.ShortID {
	alias, ok := ln.ParseShortID(value)
	if !ok {
		p.fail(field, "%q is not an alias such as 16000000x123x4", clip(value))
	}
	return alias
}

// channel resolves an alias or a channel id to the alias.
func (p *parser) channel(ctx context.Context, value string) ln.ShortID {
	if value == "" {
		p.fail("channel", "is required")
	}
	return p.optionalChannel(ctx, value)
}

func (p *parser) optionalChannel(ctx context.Context, value string) ln.ShortID {
	alias, ok := ln.ParseShortID(value)
	if ok || value == "" || p.err != nil {
		return alias
	}
	var id ln.ChannelID
	raw, err := hex.DecodeString(strings.TrimSpace(value))
	if err != nil || len(raw) != len(id) {
		p.fail("channel", "%q is neither an alias such as 16000000x123x4 nor a channel id of 64 hex digits", clip(value))
		return 0
	}
	channel, err := p.node.ChannelByID(ctx, ln.ChannelID(raw))
	if err != nil {
		p.err = err
		return 0
	}
	return channel.Alias
}

// feeRate must not let a tiny rate round to zero, which would mean the market's.
func (p *parser) feeRate(rate float64) ln.FeeRate {
	if most := node.MaxFeeRate.SatPerVByte(); rate != 0 && (math.IsNaN(rate) || rate < 1 || rate > most) {
		p.fail("fee_rate_sat_per_vbyte", "must be from 1 to %.0f", most)
		return 0
	}
	return ln.SatPerVByte(rate)
}

// addressInURI checks a request's amount against the URI's. It never supplies one, so that the request alone bounds what it spends.
func (p *parser) addressInURI(value string, amountSat int64) string {
	uri, err := bip21.Parse(value)
	switch {
	case err != nil:
		p.err = cmp.Or(p.err, error(destination.URIError("address", err)))
	case uri.Address == "":
		p.fail("address", "the URI has no Bitcoin address")
	case uri.Amount != 0 && uri.Amount != ln.Sat(amountSat):
		p.fail("amount_sat", "must be the %d sat that the URI asks for", uri.Amount)
	}
	return uri.Address
}

// script reads an address, or a bitcoin: URI, that is to be paid an amount.
func (p *parser) script(value string, amountSat int64) []byte {
	code := destination.Classify(value)
	p.err = cmp.Or(p.err, code.Unsupported("address"))
	value = code.Text
	if code.Kind == destination.URI {
		value = p.addressInURI(value, amountSat)
	}
	if value == "" {
		p.fail("address", "is required")
		return nil
	}
	script, err := destination.AddressScript(value, p.node.Params())
	if err != nil {
		p.fail("address", "%v", err)
	}
	return script
}

func (p *parser) hints(hints []*pb.Hint) [][]ln.Hop {
	var routes [][]ln.Hop
	for i, hint := range hints {
		at := fmt.Sprintf("hints[%d].", i)
		policy := hint.GetPolicy()
		if policy.GetExpiryDeltaBlocks() > math.MaxUint16 {
			p.fail(at+"policy.expiry_delta_blocks", "must be at most %d", math.MaxUint16)
		}
		routes = append(routes, []ln.Hop{{
			Node: p.nodeID(at+"node_id", hint.NodeId), Channel: p.alias(at+"alias", hint.Alias),
			Policy: ln.Policy{
				BaseFee: ln.Msat(policy.GetBaseFeeMsat()), FeePPM: policy.GetFeePpm(),
				ExpiryDelta: uint16(policy.GetExpiryDeltaBlocks()),
			},
		}})
	}
	return routes
}

// method is the shape of a node's methods.
type method[R, A any] = func(context.Context, *R) (*A, error)

// ask makes the request that p parsed, unless that failed, and returns a view of the answer.
func ask[R, A, V any](ctx context.Context, p *parser, call method[R, A], request *R, view func(*A) *V) (*V, error) {
	if p.err != nil {
		return nil, p.err
	}
	answer, err := call(ctx, request)
	if err != nil {
		return nil, err
	}
	return view(answer), nil
}
