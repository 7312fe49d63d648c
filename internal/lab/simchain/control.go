package simchain

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
)

const (
	maxMinedAtOnce = 10_000
	// fundedPerCall keeps a call well inside the limits on its size and time.
	fundedPerCall = 50_000
)

// Control works a served chain from another process. Its methods are those of Chain.
type Control struct{ rpc *chain.RPC }

// NewControl does not connect yet.
func NewControl(url, user, password string) *Control {
	return &Control{chain.NewRPC(url, user, password)}
}

// Close drops idle connections.
func (c *Control) Close() { c.rpc.Close() }

// Tip is Chain.Tip.
func (c *Control) Tip(ctx context.Context) (chain.Cursor, error) { return c.Mine(ctx, 0) }

// Mine adds n blocks at once, and returns the tip.
func (c *Control) Mine(ctx context.Context, n int) (tip chain.Cursor, err error) {
	err = c.rpc.Call(ctx, &tip, "lab_mine", n)
	return tip, err
}

// Fund is Chain.Fund.
func (c *Control) Fund(ctx context.Context, outputs ...*wire.TxOut) ([]wire.OutPoint, error) {
	var all []wire.OutPoint
	for chunk := range slices.Chunk(outputs, fundedPerCall) {
		var paid []wire.OutPoint
		if err := c.rpc.Call(ctx, &paid, "lab_fund", chunk); err != nil {
			return all, err
		}
		all = append(all, paid...)
	}
	return all, nil
}

// SetFeeRate is Chain.SetFeeRate.
func (c *Control) SetFeeRate(ctx context.Context, rate ln.FeeRate) error {
	return c.rpc.Call(ctx, nil, "lab_setfeerate", rate)
}

// SetMempoolMinFee is Chain.SetMempoolMinFee.
func (c *Control) SetMempoolMinFee(ctx context.Context, rate ln.FeeRate) error {
	return c.rpc.Call(ctx, nil, "lab_setminfee", rate)
}

// Hold is Chain.Hold.
func (c *Control) Hold(ctx context.Context, outpoints ...wire.OutPoint) error {
	return c.rpc.Call(ctx, nil, "lab_hold", outpoints)
}

// Release is Chain.Release.
func (c *Control) Release(ctx context.Context, outpoints ...wire.OutPoint) error {
	return c.rpc.Call(ctx, nil, "lab_release", outpoints)
}

// Spenders is Chain.Spenders.
func (c *Control) Spenders(ctx context.Context, o wire.OutPoint) (records []Record, err error) {
	err = c.rpc.Call(ctx, &records, "lab_spenders", o)
	return records, err
}

// Lookup is Chain.Lookup.
func (c *Control) Lookup(ctx context.Context, id chainhash.Hash) (r Record, found bool, err error) {
	err = c.rpc.Call(ctx, &r, "lab_lookup", id)
	if chain.HasCode(err, chain.CodeNotFound) {
		return r, false, nil
	}
	return r, err == nil, err
}

// Force is Chain.Force.
func (c *Control) Force(ctx context.Context, tx *wire.MsgTx) error {
	return c.rpc.Call(ctx, nil, "lab_force", rawTx{tx})
}

// Reorg is Chain.Reorg.
func (c *Control) Reorg(ctx context.Context, depth int, tip ...*wire.MsgTx) error {
	raw := make([]rawTx, len(tip))
	for i, tx := range tip {
		raw[i] = rawTx{tx}
	}
	return c.rpc.Call(ctx, nil, "lab_reorg", depth, raw)
}

// Mempool is Chain.Mempool.
func (c *Control) Mempool(ctx context.Context) (ids []chainhash.Hash, err error) {
	err = c.rpc.Call(ctx, &ids, "getrawmempool")
	return ids, err
}

// Submit is Chain.Submit.
func (c *Control) Submit(ctx context.Context, tx *wire.MsgTx) error {
	return c.rpc.Call(ctx, nil, "sendrawtransaction", rawTx{tx})
}

func (s *server) addControls() {
	c := s.c
	onOutPoints := func(f func(...wire.OutPoint)) method {
		return func(a arguments) (any, error) {
			var outpoints []wire.OutPoint
			if err := a.read(0, &outpoints); err != nil {
				return nil, err
			}
			f(outpoints...)
			return nil, nil
		}
	}
	onRate := func(f func(ln.FeeRate)) method {
		return func(a arguments) (any, error) {
			var rate uint32
			if err := a.read(1, &rate); err != nil {
				return nil, err
			}
			f(ln.FeeRate(rate))
			return nil, nil
		}
	}
	maps.Copy(s.methods, map[string]method{
		"lab_hold":    onOutPoints(c.Hold),
		"lab_release": onOutPoints(c.Release),
		"lab_mine":    s.mine,
		"lab_reorg":   s.reorg,
		"lab_fund": func(a arguments) (any, error) {
			var values []wire.TxOut
			if err := a.read(1, &values); err != nil {
				return nil, err
			}
			outputs := make([]*wire.TxOut, len(values))
			for i := range values {
				outputs[i] = &values[i]
			}
			return c.Fund(outputs...)
		},
		"lab_setfeerate": onRate(c.SetFeeRate),
		"lab_setminfee":  onRate(c.SetMempoolMinFee),
		"lab_spenders": func(a arguments) (any, error) {
			var o wire.OutPoint
			err := a.read(1, &o)
			return c.Spenders(o), err
		},
		"lab_lookup": func(a arguments) (any, error) {
			var id chainhash.Hash
			if err := a.read(1, &id); err != nil {
				return nil, err
			}
			if r, ok := c.Lookup(id); ok {
				return r, nil
			}
			return nil, failure(chain.CodeNotFound, "no such transaction")
		},
		"lab_force": func(a arguments) (any, error) {
			tx, err := a.tx()
			if err != nil {
				return nil, err
			}
			return nil, c.Force(tx)
		},
	})
}

func (s *server) mine(a arguments) (any, error) {
	var n int
	if err := a.read(1, &n); err != nil {
		return nil, err
	}
	if n < 0 || n > maxMinedAtOnce {
		return nil, fmt.Errorf("blocks: must be from 0 to %d, not %d", maxMinedAtOnce, n)
	}
	for range n {
		s.c.Mine(s.Now())
	}
	return s.c.Tip(), nil
}

func (s *server) reorg(a arguments) (any, error) {
	var depth int
	var texts []string
	err := a.read(1, &depth, &texts)
	tip := make([]*wire.MsgTx, len(texts))
	for i := 0; i < len(texts) && err == nil; i++ {
		tip[i], err = decodeTx(texts[i])
	}
	if err != nil {
		return nil, err
	}
	return nil, s.c.Reorg(s.Now(), depth, tip...)
}

// recordFields is Record without its methods.
type recordFields Record

// recordJSON shows Tx in hexadecimal.
type recordJSON struct {
	recordFields
	Tx rawTx
}

// MarshalJSON implements json.Marshaler.
func (r Record) MarshalJSON() ([]byte, error) {
	return json.Marshal(recordJSON{recordFields(r), rawTx{r.Tx}})
}

// UnmarshalJSON implements json.Unmarshaler.
func (r *Record) UnmarshalJSON(data []byte) error {
	var j recordJSON
	err := json.Unmarshal(data, &j)
	*r = Record(j.recordFields)
	r.Tx = j.Tx.tx
	return err
}
