package electrum

import (
	"errors"
	"maps"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
)

// Mempool implements chain.Source. A server cannot invent a spend, since its witness is checked.
func (c *Client) Mempool(outpoints []wire.OutPoint, done func([]*wire.MsgTx)) {
	outpoints = slices.Clone(outpoints)
	c.background(func() {
		// Any server that lets the node see must do here too, or its channels would wait while it calls itself ready.
		answers, err := gather(c.ctx, c, chain.FinalDepth-1, func(s *session, _ int32) (txSet, error) {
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
	outputs, err := s.resolve(outpoints, anyOutput)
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
			if tx, err = s.withTrueWitnesses(id, tx, outputs.certain); err != nil {
				return nil, err
			}
			if !malleated(tx, outputs) {
				spenders[id] = tx
			}
		}
	}
	return spenders, nil
}

// malleated reports whether a spend of a channel's funding has a scriptSig. No signature covers that, so a server can add one to
// give a true splice a false id. No true one has any, since all its inputs must be native segwit.
func malleated(tx *wire.MsgTx, outputs outputSet) bool {
	return slices.ContainsFunc(tx.TxIn, func(in *wire.TxIn) bool { return len(in.SignatureScript) > 0 }) &&
		slices.ContainsFunc(tx.TxIn, func(in *wire.TxIn) bool {
			if outputs.certain(in.PreviousOutPoint) == nil || len(in.Witness) == 0 {
				return false
			}
			return txscript.GetScriptClass(in.Witness[len(in.Witness)-1]) == txscript.MultiSigTy
		})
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
