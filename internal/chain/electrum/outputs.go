package electrum

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
)

// Electrum has no gettxout. An output is looked up in the list of its script's unspent ones. That list leaves out what the
// mempool spends, as it does all the inputs of a settlement that is being bumped, so for those the script's history decides.

const (
	// maxParents bounds the transactions that one look-up downloads for want of hints. Each may be a whole settlement.
	maxParents = 64
	// maxWaiting bounds the unconfirmed transactions of one script that are downloaded to see whether they spend an output.
	maxWaiting = 16
)

// Outputs implements chain.Source. It never sets Coinbase.
func (c *Client) Outputs(outpoints []wire.OutPoint, done func([]chain.Output)) {
	outpoints = slices.Clone(outpoints)
	c.background(func() {
		read := func(s *session, tip int32) (map[wire.OutPoint]chain.Output, error) {
			return s.readOutputs(outpoints, make([][]byte, len(outpoints)), tip)
		}
		for c.ctx.Err() == nil {
			if outputs, ok := c.lookUpAt(c.Tip(), outpoints, read); ok {
				done(outputs)
				return
			}
		}
	})
}

// draftChecks lets one look-up for a peer run at a time, and remembers what those have found unspent at a tip.
type draftChecks struct {
	mu      sync.Mutex
	tip     chain.Cursor
	unspent map[wire.OutPoint]chain.Output
}

// OutputsPaying implements chain.LightSource. The bumps of a settlement name the same inputs again, and cost nothing until the next block.
func (c *Client) OutputsPaying(outpoints []wire.OutPoint, scripts [][]byte, done func([]chain.Output)) {
	outpoints = slices.Clone(outpoints)
	if scripts == nil {
		scripts = make([][]byte, len(outpoints))
	}
	c.background(func() {
		for c.ctx.Err() == nil {
			if outputs, ok := c.checkDraft(outpoints, scripts); ok {
				done(outputs)
				return
			}
		}
	})
}

func (c *Client) checkDraft(outpoints []wire.OutPoint, scripts [][]byte) (outputs []chain.Output, ok bool) {
	d := &c.drafts
	d.mu.Lock()
	defer d.mu.Unlock()
	if tip := c.Tip(); tip != d.tip || d.unspent == nil || len(d.unspent) > maxCachedOutputs {
		d.tip, d.unspent = tip, map[wire.OutPoint]chain.Output{}
	}
	var fresh []wire.OutPoint
	var hints [][]byte
	for i, at := range outpoints {
		if !d.unspent[at].Unspent {
			fresh, hints = append(fresh, at), append(hints, scripts[i])
		}
	}
	found, ok := c.lookUpAt(d.tip, fresh, func(s *session, tip int32) (map[wire.OutPoint]chain.Output, error) {
		return s.forPeer().readOutputs(fresh, hints, tip)
	})
	for i, out := range found {
		d.unspent[fresh[i]] = out
	}
	for _, at := range outpoints {
		outputs = append(outputs, d.unspent[at])
	}
	return outputs, ok
}

// lookUpAt fails if the tip moves, since a block that has been delivered meanwhile may have spent one. No proof shows that an output is
// unspent, so all the independent servers that answer must say so. The hub's are not asked.
func (c *Client) lookUpAt(tip chain.Cursor, outpoints []wire.OutPoint, read func(*session, int32) (map[wire.OutPoint]chain.Output, error)) ([]chain.Output, bool) {
	answers, err := gather(c.ctx, c, 0, func(s *session, tip int32) (map[wire.OutPoint]chain.Output, error) {
		if !s.server.Independent {
			return nil, nil
		}
		found, err := read(s, tip)
		if errors.Is(err, errOversized) || errors.Is(err, errOverdrawn) { // It would end the next session too.
			found, err = map[wire.OutPoint]chain.Output{}, nil
			for _, at := range outpoints {
				found[at] = chain.Output{Unknown: true}
			}
		}
		return found, err
	})
	if err != nil || tip != c.Tip() {
		return nil, false
	}
	return c.agreed(outpoints, slices.DeleteFunc(answers, func(a answer[map[wire.OutPoint]chain.Output]) bool { return !a.independent() })), true
}

func (c *Client) agreed(outpoints []wire.OutPoint, answers []answer[map[wire.OutPoint]chain.Output]) []chain.Output {
	outputs := make([]chain.Output, len(outpoints))
	for i, at := range outpoints {
		out := answers[0].value[at]
		for _, a := range answers[1:] {
			if other := a.value[at]; !other.Unspent || other.Amount != out.Amount || !bytes.Equal(other.Script, out.Script) {
				out = chain.Output{Unknown: !out.Gone() && !other.Gone() && (out.Unknown || other.Unknown)}
			}
		}
		if out.Unspent {
			c.cache.addOutput(knownOutput{At: at, Out: wire.NewTxOut(int64(out.Amount), out.Script)})
		}
		outputs[i] = out
	}
	return outputs
}

// readOutputs returns those that the server shows as mined and unspent, and those that it will not show.
func (s *session) readOutputs(outpoints []wire.OutPoint, hints [][]byte, tip int32) (map[wire.OutPoint]chain.Output, error) {
	var unhinted []wire.OutPoint
	open := outputSet{}
	for i, at := range outpoints {
		if len(hints[i]) > 0 && !s.client.cache.output(at).Certain {
			open[at] = knownOutput{At: at, Out: wire.NewTxOut(0, hints[i])}
		} else {
			unhinted = append(unhinted, at)
		}
	}
	known, err := s.resolveFew(unhinted)
	if err != nil {
		return nil, err
	}
	maps.Copy(open, known)
	lists, err := s.readLists("listunspent", open.scripts())
	if err != nil {
		return nil, err
	}
	found := map[wire.OutPoint]chain.Output{}
	add := func(at wire.OutPoint, out *wire.TxOut, height int32) {
		if height > 0 && height <= tip && out.Value >= 0 && ln.Sat(out.Value) <= ln.MaxMoney {
			found[at] = chain.Output{Unspent: true, Amount: ln.Sat(out.Value), Script: out.PkScript, Confirmations: chain.Depth(height, tip)}
		}
	}
	var unlisted []wire.OutPoint
	for at, o := range open {
		unspent := *lists[hashScript(o.Out.PkScript)]
		switch i := slices.IndexFunc(unspent, func(e entry) bool { return e.ID.hash == at.Hash && e.Index == at.Index }); {
		case i < 0:
			unlisted = append(unlisted, at)
		case o.Certain:
			add(at, o.Out, unspent[i].Height)
		default:
			add(at, wire.NewTxOut(unspent[i].Value, o.Out.PkScript), unspent[i].Height)
		}
	}
	unknown, err := s.readUnlisted(unlisted, add)
	for _, at := range unknown {
		found[at] = chain.Output{Unknown: true}
	}
	return found, err
}

// resolveFew is resolve, but leaves out all that are not in the cache if they are too many.
func (s *session) resolveFew(outpoints []wire.OutPoint) (outputSet, error) {
	cached := slices.DeleteFunc(slices.Clone(outpoints), func(at wire.OutPoint) bool { return s.client.cache.output(at).Out == nil })
	if len(outpoints)-len(cached) > maxParents {
		outpoints = cached
	}
	return s.resolve(outpoints, anyOutput)
}

// readUnlisted shows unspent the outputs that no mined transaction in their scripts' histories spends. It returns those whose
// histories the server refuses, or gives without a transaction that it has.
func (s *session) readUnlisted(outpoints []wire.OutPoint, unspent func(wire.OutPoint, *wire.TxOut, int32)) (unknown []wire.OutPoint, err error) {
	outputs, err := s.resolveFew(outpoints)
	if err != nil {
		return nil, err
	}
	histories, err := s.readLists("get_history", outputs.scripts())
	if err != nil {
		return nil, err
	}
	for at, o := range outputs {
		entries := *histories[hashScript(o.Out.PkScript)]
		switch parent := slices.IndexFunc(entries, func(e entry) bool { return e.ID.hash == at.Hash }); {
		case entries == nil:
			unknown = append(unknown, at)
		case parent < 0:
			txs, err := s.download(nil, at.Hash)
			if err != nil {
				return nil, err
			}
			if txs[at.Hash] != nil {
				unknown = append(unknown, at)
			}
		case entries[parent].Height > 0:
			spent, err := s.spentInChain(at, entries[parent].Height, entries)
			if err != nil {
				return nil, err
			}
			if !spent {
				unspent(at, o.Out, entries[parent].Height)
			}
		}
	}
	return unknown, nil
}

// spentInChain downloads nothing unless the script has been used again. In doubt it says yes.
func (s *session) spentInChain(at wire.OutPoint, made int32, history []entry) (bool, error) {
	suspects := slices.DeleteFunc(slices.Clone(history), func(e entry) bool { return e.Height < made || e.ID.hash == at.Hash })
	waiting := unconfirmed(history)
	if len(suspects) == 0 || len(waiting) == 0 || len(waiting) > maxWaiting {
		return len(suspects) > 0, nil
	}
	// What the mempool spends, no block has.
	txs, err := s.fetch(waiting...)
	return !slices.ContainsFunc(slices.Collect(maps.Values(txs)), func(tx *wire.MsgTx) bool { return spends(tx, at) }), err
}
