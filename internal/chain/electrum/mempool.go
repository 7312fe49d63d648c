package electrum

import (
	"errors"
	"maps"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
)

// Mempool implements chain.Source. A server cannot invent a spend, since its witness is checked.
func (c *Client) Mempool(outpoints []wire.OutPoint, done func([]*wire.MsgTx)) {
	outpoints = slices.Clone(outpoints)
	c.background(func() {
		answers, err := gather(c.ctx, c, func(s *session, _ int32) (txSet, error) {
			// A close also asks about the other outputs of its settlement, which can pay the busiest addresses in the chain.
			if s.server.overflowed.Load() {
				return s.readSpenders(c.watchedAmong(outpoints))
			}
			spenders, err := s.readSpenders(outpoints)
			if errors.Is(err, errOversized) {
				s.server.overflowed.Store(true)
			}
			return spenders, err
		})
		if err != nil {
			return
		}
		all := txSet{}
		for _, a := range answers {
			maps.Copy(all, a.value)
		}
		done(slices.Collect(maps.Values(all)))
	})
}

// watchedAmong leaves out foreign outputs.
func (c *Client) watchedAmong(outpoints []wire.OutPoint) []wire.OutPoint {
	queries := c.queries()
	return slices.DeleteFunc(slices.Clone(outpoints), func(at wire.OutPoint) bool {
		return !slices.ContainsFunc(queries, func(q chain.Query) bool {
			_, named := q.Filter.Outputs[at]
			out := c.cache.output(at).Out
			return named || out != nil && q.Filter.Scripts[string(out.PkScript)]
		})
	})
}

func (s *session) readSpenders(outpoints []wire.OutPoint) (txSet, error) {
	outputs, err := s.resolve(outpoints)
	if err != nil {
		return nil, err
	}
	histories, err := s.readLists("get_history", outputs.scripts())
	if err != nil {
		return nil, err
	}
	var ids []chainhash.Hash
	for _, entries := range histories {
		ids = append(ids, unconfirmed(*entries)...)
	}
	txs, err := s.fetch(ids...)
	if err != nil {
		return nil, err
	}
	spenders := txSet{}
	for id, tx := range txs {
		if slices.ContainsFunc(outpoints, func(at wire.OutPoint) bool { return outputs.certain(at) != nil && spends(tx, at) }) {
			spenders[id], err = s.withTrueWitnesses(id, tx, outputs.certain)
		}
		if err != nil {
			return nil, err
		}
	}
	return spenders, nil
}

func unconfirmed(entries []entry) (ids []chainhash.Hash) {
	for _, e := range entries {
		if e.Height <= 0 {
			ids = append(ids, e.ID.hash)
		}
	}
	return ids
}

func (set outputSet) scripts() (scripts []scriptHash) {
	for _, o := range set {
		scripts = append(scripts, hashScript(o.Out.PkScript))
	}
	return scripts
}
