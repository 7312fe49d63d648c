package onchain

import (
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/bolt/bolt3"
)

// A peer can hold one HTLC while millions of others come and go, and then publish a commitment from before them. To
// read all those in one step would stall every channel of the shard, under each new leader. So each Act reads a slice.

// search is for the HTLCs behind the outputs of a revoked commitment. They are watched as roleOther meanwhile.
type search struct {
	Outputs []unexplained `cbor:"1,keyasint"`
	From    []byte        `cbor:"2,keyasint"`
}

type unexplained struct {
	Index  uint32 `cbor:"1,keyasint"`
	Script []byte `cbor:"2,keyasint"`
}

func (r *reading) beginSearch() {
	s := new(search)
	for _, i := range r.rest() {
		s.Outputs = append(s.Outputs, unexplained{Index: uint32(i), Script: r.tx.TxOut[i].PkScript})
	}
	if r.cfg.Past != nil && len(s.Outputs) > 0 {
		r.state.Close.Search = s
	}
}

func (t *pass) searchPast() {
	closed := &t.state.Close
	s := closed.Search
	if s == nil {
		return
	}
	wanted := map[string][]uint32{}
	for _, o := range s.Outputs {
		wanted[string(o.Script)] = append(wanted[string(o.Script)], o.Index)
	}
	try := func(terms bolt3.HTLC) {
		script := string(bolt3.ScriptOutput(closed.Keys.HTLCScript(terms)))
		for _, index := range wanted[script] {
			at := wire.OutPoint{Hash: closed.TxID, Index: index}
			o := &t.state.Outputs[slices.IndexFunc(t.state.Outputs, func(o output) bool { return o.OutPoint == at })]
			o.Role, o.Terms = roleHTLC, &terms
		}
		delete(wanted, script)
	}
	s.From = t.cfg.Past(closed.Number, s.From, func(h PastHTLC) bool {
		terms := bolt3.HTLC{Offered: !h.Offered, ShortHash: new(h.ShortHash), Expiry: h.Expiry}
		kinds := new(terms.ReceivedKinds())[:] // the history does not say which it was
		if terms.Offered {
			kinds = t.peersKinds(terms)
		}
		for _, kind := range kinds {
			try(kind)
		}
		return len(wanted) > 0
	})
	s.Outputs = slices.DeleteFunc(s.Outputs, func(o unexplained) bool { return wanted[string(o.Script)] == nil })
	if t.result.Searching = s.From != nil && len(s.Outputs) > 0; !t.result.Searching {
		closed.Search = nil
	}
}
