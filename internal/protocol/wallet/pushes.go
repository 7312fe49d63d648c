package wallet

import (
	"cmp"
	"encoding/binary"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
)

// A shard that has lost its record of a debt has also lost that of its repayment, and the peer need not admit to one.
// A repayment is a funding of the wallet's, so the wallet can rule it out.

// pushesKept is for how many blocks it can.
const pushesKept = 4032

// pushesPerPruning keeps a step's record small.
const pushesPerPruning = 2048

// push is a funding that has paid a peer an amount. Each is a row, since a hub may have one for every channel.
type push struct {
	Height int32     `cbor:"1,keyasint"`
	Amount ln.Sat    `cbor:"2,keyasint"`
	Peer   ln.NodeID `cbor:"3,keyasint,omitzero"`
}

func pushesFrom(height int32) []byte {
	return binary.BigEndian.AppendUint32([]byte(keyspace.Pushes), uint32(max(height, 0)))
}

func (p *push) key() []byte {
	return binary.BigEndian.AppendUint64(append(pushesFrom(p.Height), p.Peer[:]...), uint64(p.Amount))
}

// NotePush records that a funding which is being sent gives a peer a balance.
func (w *Wallet) NotePush(peer ln.NodeID, amount ln.Sat) {
	w.notePush(push{w.present(), amount, peer})
}

func (w *Wallet) notePush(p push) {
	w.prunePushes()
	w.env.Put(p.key(), codec.Marshal(&p))
}

// prunePushes runs once in a block, since a scan sorts all that its step has written.
func (w *Wallet) prunePushes() {
	if w.pushesPruned == w.state.Height {
		return
	}
	w.pushesPruned = w.state.Height
	var old [][]byte
	w.env.Scan([]byte(keyspace.Pushes), nil, func(_, value []byte) bool {
		oldest := codec.Stored[push](value)
		if oldest.Height >= w.state.Height-pushesKept {
			return false
		}
		old = append(old, oldest.key())
		return len(old) < pushesPerPruning
	})
	for _, key := range old {
		w.env.Delete(key)
	}
}

// RolledBack comes before a stale backup's wallet reads what its lost state has sent.
func (w *Wallet) RolledBack() { w.beginNotes(1) }

// beginNotes records from where the wallet knows of every lost funding. One that read them before format 8 could store none.
func (w *Wallet) beginNotes(from int32) {
	if w.state.NotedFrom == 0 && (!w.FromSeed && !w.MayBeCopy || w.History.Rollbacks > 0) {
		w.state.NotedFrom = from
		w.saveState()
	}
}

func (w *Wallet) checkCaughtUp() *op.Error {
	if w.Seeking() || w.state.Height < w.present() {
		return op.Errorf(op.Unavailable, "the wallet is still looking for the transactions that it sent after the backup")
	}
	return nil
}

// CheckUnpaidSince is OutcomeUnknown if a funding from that height on may have given a peer the amount.
func (w *Wallet) CheckUnpaidSince(height int32, peer ln.NodeID, amount ln.Sat, debt uint64) *op.Error {
	if err := w.checkCaughtUp(); err != nil {
		return err
	}
	if height < w.state.Height-pushesKept {
		return op.Errorf(op.OutcomeUnknown, "the debt is over %d blocks old", pushesKept)
	}
	if w.beginNotes(w.state.Height + 1); height < w.state.NotedFrom {
		return op.Errorf(op.OutcomeUnknown, "the wallet read the blocks after the debt before its upgrade was finalized, and kept no list of their fundings")
	}
	var doubt *op.Error
	w.env.Scan([]byte(keyspace.Pushes), pushesFrom(height), func(_, value []byte) bool {
		if p := codec.Stored[push](value); p.Amount >= amount && p.Peer == peer {
			doubt = op.Errorf(op.OutcomeUnknown, "the wallet funded a channel near block %d that could have paid it", p.Height)
		}
		return doubt == nil
	})
	return cmp.Or(doubt, w.CheckUnrepaid(height, peer, amount.Msat(), debt, func(capacity ln.Sat) bool { return capacity > amount }))
}
