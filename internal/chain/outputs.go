package chain

import (
	"context"
	"fmt"
	"slices"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/ln"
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
		if err := c.readOutputs(ctx, chunk); err != nil {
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
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lookups = slices.Delete(c.lookups, 0, len(lookups))
	return nil
}

func (c *Client) readOutputs(ctx context.Context, outpoints []wire.OutPoint) error {
	answers := make([]*struct {
		Confirmations int
		Value         float64
		ScriptPubKey  struct{ Hex Hex }
		Coinbase      bool
	}, len(outpoints))
	var calls []*call
	for i, o := range outpoints {
		// A peer can name any index. bitcoind refuses one past int32, and no block has room for it.
		if o.Index <= wire.MaxBlockPayload {
			calls = append(calls, newCall(&answers[i], "gettxout", o.Hash, o.Index, false))
		}
	}
	if err := c.atTip(ctx, calls...); err != nil {
		return err
	}
	for i, a := range answers {
		r := remembered{tip: c.tip.Height}
		if a != nil {
			amount, err := btcutil.NewAmount(a.Value)
			if err != nil || amount < 0 || ln.Sat(amount) > ln.MaxMoney {
				return fmt.Errorf("gettxout: %v has the impossible value %v", outpoints[i], a.Value)
			}
			r.Output = Output{true, ln.Sat(amount), a.ScriptPubKey.Hex, a.Confirmations, a.Coinbase}
		}
		c.outputs[outpoints[i]] = r
	}
	return nil
}
