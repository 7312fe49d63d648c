package chain

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
)

const (
	outputsPerCall = 1000
	// outputsPerTurn keeps a flood of look-ups from holding back blocks, or from never finishing
	// between two of them.
	outputsPerTurn = 4 * outputsPerCall
	maxRemembered  = 1 << 17
)

type lookup struct {
	outpoints []wire.OutPoint
	done      func([]Output)
}

// remembered is an Output as it was when the tip had the given height.
type remembered struct {
	Output
	tip int32
}

// Outputs implements Source. Even remembered outputs are answered by the goroutine that moves the
// tip, so no answer can arrive after a block that makes it wrong.
func (c *Client) Outputs(outpoints []wire.OutPoint, done func([]Output)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lookups = append(c.lookups, lookup{slices.Clone(outpoints), done})
	c.asked.Ring()
}

// serveOutputs answers the oldest look-ups, and asks once for an output that several of them want.
func (c *Client) serveOutputs(ctx context.Context) error {
	c.mu.Lock()
	lookups := c.lookups
	c.mu.Unlock()
	if len(lookups) == 0 {
		return nil
	}
	if len(c.outputs) > maxRemembered+len(lookups[0].outpoints) {
		clear(c.outputs)
	}
	var missing []wire.OutPoint
	listed := map[wire.OutPoint]bool{}
	for i, l := range lookups {
		if len(missing) >= outputsPerTurn {
			lookups = lookups[:i]
			c.asked.Ring()
			break
		}
		for _, o := range l.outpoints {
			if _, ok := c.outputs[o]; !ok && !listed[o] {
				missing, listed[o] = append(missing, o), true
			}
		}
	}
	for chunk := range slices.Chunk(missing, outputsPerCall) {
		if err := c.readOutputs(ctx, chunk); errors.Is(err, errTipMoved) {
			return c.serveAhead(ctx, lookups)
		} else if err != nil {
			return err
		}
	}
	for _, l := range lookups {
		answer := make([]Output, len(l.outpoints))
		for i, o := range l.outpoints {
			if r := c.outputs[o]; r.Unspent {
				answer[i] = r.Output
				answer[i].Confirmations += int(c.tip.Height - r.tip)
			}
		}
		l.done(answer)
	}
	c.served(len(lookups))
	return nil
}

func (c *Client) served(lookups int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lookups = slices.Delete(c.lookups, 0, lookups)
}

// txOut is gettxout's answer, which is null for an output that is spent or unknown.
type txOut struct {
	Confirmations int
	Value         float64
	ScriptPubKey  struct{ Hex Hex }
	Coinbase      bool
}

// askOutputs makes the calls for some outputs by way of send.
func askOutputs(outpoints []wire.OutPoint, send func(...*call) error) ([]Output, error) {
	answers := make([]*txOut, len(outpoints))
	var calls []*call
	for i, o := range outpoints {
		// A peer can name any index. bitcoind refuses one past int32, and no block has room for it.
		if o.Index <= wire.MaxBlockPayload {
			calls = append(calls, newCall(&answers[i], "gettxout", o.Hash, o.Index, false))
		}
	}
	if err := send(calls...); err != nil {
		return nil, err
	}
	outputs := make([]Output, len(outpoints))
	for i, a := range answers {
		if a == nil {
			continue
		}
		amount, err := btcutil.NewAmount(a.Value)
		if err != nil || amount < 0 || ln.Sat(amount) > ln.MaxMoney {
			return nil, fmt.Errorf("gettxout: %v has the impossible value %v", outpoints[i], a.Value)
		}
		outputs[i] = Output{Unspent: true, Amount: ln.Sat(amount), Script: a.ScriptPubKey.Hex, Confirmations: a.Confirmations, Coinbase: a.Coinbase}
	}
	return outputs, nil
}

func (c *Client) readOutputs(ctx context.Context, outpoints []wire.OutPoint) error {
	outputs, err := askOutputs(outpoints, func(calls ...*call) error { return c.atTip(ctx, calls...) })
	for i, out := range outputs {
		c.outputs[outpoints[i]] = remembered{out, c.tip.Height}
	}
	return err
}

// serveAhead answers the oldest look-ups from a server that has got past our tip, as it may in every turn. The
// answer is as of a block that we have yet to read, so it is not remembered, nor mixed with any that is.
func (c *Client) serveAhead(ctx context.Context, lookups []lookup) error {
	var outpoints []wire.OutPoint
	for i, l := range lookups {
		if len(outpoints) >= outputsPerCall {
			lookups = lookups[:i]
			break
		}
		outpoints = append(outpoints, l.outpoints...)
	}
	answer, err := askOutputs(outpoints, func(calls ...*call) error { return c.pastTip(ctx, calls...) })
	if err != nil {
		return err
	}
	for _, l := range lookups {
		n := len(l.outpoints)
		l.done(answer[:n:n])
		answer = answer[n:]
	}
	c.served(len(lookups))
	c.asked.Ring()
	return nil
}

// pastTip makes calls whose answers must describe one chain that holds the Client's tip.
func (c *Client) pastTip(ctx context.Context, calls ...*call) error {
	var before, ours, after chainhash.Hash
	holds := newCall(&ours, "getblockhash", c.tip.Height)
	calls = slices.Concat([]*call{newCall(&before, "getbestblockhash"), holds}, calls, []*call{newCall(&after, "getbestblockhash")})
	if err := c.rpc.batch(ctx, calls...); err != nil {
		return err
	}
	if before != after || holds.err != nil || ours != c.tip.Hash {
		return errTipMoved
	}
	if i := slices.IndexFunc(calls, func(call *call) bool { return call.err != nil }); i >= 0 {
		return calls[i].err
	}
	return nil
}
