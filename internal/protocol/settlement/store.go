package settlement

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
)

var headKey = []byte(keyspace.Coordinator)

func key(prefix string, id uint64) []byte { return binary.BigEndian.AppendUint64([]byte(prefix), id) }

func memberKey(id uint64, channel ln.ShortID) []byte {
	return binary.BigEndian.AppendUint64(key(keyspace.SettlementMembers, id), uint64(channel))
}

func txKey(id uint64, tx chainhash.Hash) []byte {
	return append(key(keyspace.SettlementDrafts, id), tx[:]...)
}

func suspectKey(channel ln.ShortID) []byte { return key(keyspace.SuspectMembers, uint64(channel)) }

func orderKey(name string) []byte { return append([]byte(keyspace.SettlementKeys), name...) }

func (c *Coordinator) loadOpen() {
	for _, r := range group.All[record](c.Env, []byte(keyspace.Settlements)) {
		s := c.adopt(*r, group.All[member](c.Env, key(keyspace.SettlementMembers, r.ID)))
		for _, d := range s.drafts() {
			d.tx = new(wire.MsgTx)
			if err := d.tx.DeserializeNoWitness(bytes.NewReader(c.Env.Get(txKey(s.ID, d.TxID)))); err != nil {
				panic(fmt.Errorf("stored transaction %v of settlement %d: %w", d.TxID, s.ID, err))
			}
		}
		s.allowWaits()
		if stepOf(s.Phase) != 0 {
			s.startWaiting()
			s.startWakeWait()
		}
	}
}

func (s *settlement) drafts() []*draft {
	if s.Draft == nil {
		return s.Released
	}
	return append([]*draft{s.Draft}, s.Released...)
}

func (s *settlement) saveMember(m *member) { s.c.Env.Put(memberKey(s.ID, m.Channel), codec.Marshal(m)) }

func (s *settlement) save() {
	if !s.dirty {
		return
	}
	s.dirty = false
	env := s.c.Env
	view := s.view()
	if view.Status != s.Logged {
		s.Logged = view.Status
		s.c.Feed.Add(view)
	}
	if observe := s.c.Observer; observe != nil {
		env.After(func() { observe(view) })
	}
	if s.Phase != finished {
		env.Put(key(keyspace.Settlements, s.ID), codec.Marshal(&s.record))
		return
	}
	env.Put(key(keyspace.FinishedSettlements, s.ID), codec.Marshal(view))
	env.Delete(key(keyspace.Settlements, s.ID))
	for _, m := range s.members {
		env.Delete(memberKey(s.ID, m.Channel))
	}
	for _, d := range s.drafts() {
		env.Delete(txKey(s.ID, d.TxID))
	}
}

// view returns an open or finished settlement, or nil.
func (c *Coordinator) view(id uint64) *op.Settlement {
	if s := c.find(id); s != nil {
		return s.view()
	}
	if data := c.Env.Get(key(keyspace.FinishedSettlements, id)); data != nil {
		return codec.Stored[op.Settlement](data)
	}
	return nil
}

var statusOf = [...]op.SettlementStatus{
	funding: op.SettlementRollCall, queued: op.SettlementRollCall, regrouping: op.SettlementRollCall, calling: op.SettlementRollCall,
	checking: op.SettlementDrafting, drafting: op.SettlementDrafting,
	committing: op.SettlementCommitting, asking: op.SettlementSigning,
	watching: op.SettlementBroadcast, finished: op.SettlementLocked,
}

func (s *settlement) view() *op.Settlement {
	v := &op.Settlement{ID: s.ID, Status: statusOf[s.Phase], Created: s.Created, FeeRate: s.highest(), FeeBudget: s.Budget, Reason: s.Reason}
	if s.Phase == finished && s.Reason != "" {
		v.Status = op.SettlementAbandoned
	} else if s.Phase == queued && s.called() {
		v.Status = op.SettlementDrafting
	}
	if s.Phase == watching && s.confirmed() == nil && s.Refusal != "" {
		v.Reason = strings.TrimPrefix(v.Reason+"; "+s.Refusal, "; ")
	}
	for _, m := range s.members {
		v.Members = append(v.Members, op.Member{Channel: m.Channel, Peer: m.Peer, LeftOut: s.whyLeftOut(m)})
	}
	for _, d := range s.Released {
		v.Released = append(v.Released, op.SettlementTx{
			TxID: d.TxID, Members: d.Members, FeeRate: d.FeeRate, Fee: d.Fee, HubFee: d.HubFee, Weight: d.Weight, At: d.At,
			Child: d.Child.TxID, ChildFee: d.Child.Fee,
		})
	}
	if d := s.confirmed(); d != nil {
		v.Confirmed, v.Confirmations = d.TxID, chain.Depth(d.Fate.ConfirmedAt, s.c.Height())
	} else if s.Stale {
		v.Status, v.Reason = op.SettlementUnknown, "it was open in a stale backup, and a state that the hub has lost may have finished it"
	}
	return v
}

// whyLeftOut passes over a round that came to nothing.
func (s *settlement) whyLeftOut(m *member) string {
	if m.LeftOut != "" && m.Released && s.Phase >= watching && s.newest().Fate.ConflictAt == 0 && s.newest().holds(m) {
		return ""
	}
	return m.LeftOut
}
