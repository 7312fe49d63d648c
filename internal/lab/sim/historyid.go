package sim

import (
	"bytes"
	"encoding/binary"
	"time"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/recovery"
)

// This file has clients that store the node's history id with each key, and retry for the rest of the run. They pay
// Lightning addresses, whose servers give a new invoice at each call. A key that gets two invoices would pay both.

type retriedKey struct {
	node         *node
	key, history string
	invoice      []byte
}

// retrying is how such a client's calls reach their shard.
type retrying int

const (
	withHistory retrying = iota
	withoutHistory
	// unguarded calls have no history, and the shard is not told so.
	unguarded
)

// retryKeys gives every node such clients.
func (w *world) retryKeys(as retrying) {
	if w.calmAt > 0 && !w.storming {
		return
	}
	w.after(time.Second, func() {
		for _, n := range where(w.nodes, func(n *node) bool { return w.storming && !n.gone && n.oneIn(2) }) {
			n.withHistory(func(h *op.HistoryID) { (&retriedKey{node: n, key: n.newKey(), history: h.ID}).try(as) })
		}
		w.retryKeys(as)
	})
}

func (n *node) withHistory(do func(*op.HistoryID)) {
	n.call(group.Control, &op.GetHistoryID{}, func(answer any) {
		if h, ok := answer.(*op.HistoryID); ok {
			do(h)
		}
	})
}

func (k *retriedKey) try(as retrying) {
	n := k.node
	n.withHistory(func(current *op.HistoryID) {
		refusal, restored := current.Check(k.history), n.amnesiac
		if refusal != nil && n.sound() && !n.moved() {
			n.fail("%v has lost nothing, and its history id has changed", n)
		}
		if as != withHistory {
			refusal = nil
		}
		bind := &op.BindKey{Key: k.key, Digest: [32]byte{1}, Salt: binary.BigEndian.AppendUint64(nil, uint64(n.now)), NoHistory: as == withoutHistory}
		device := n.machines[0]
		n.call(n.shardOf([]byte(k.key)), &op.Keyed{Request: bind, Refusal: refusal}, func(answer any) {
			n.passGate(func() {
				if n.amnesiac != restored {
					return // The simulator has repeated a request across a restore, which ends the process that checked its history.
				}
				if n.machines[0] == device {
					k.judge(answer, refusal != nil)
				}
				if n.storming && !n.gone {
					n.after(n.between(2*time.Second, 8*time.Second), func() { k.try(as) })
				}
			})
		})
	})
}

// passGate stands for the payment that follows a binding. Unlike the binding's answer, that waits for a phone's vault.
func (n *node) passGate(then func()) {
	if n.tenant == nil {
		then()
		return
	}
	n.call(group.Shard(0), &op.CancelInvoice{}, func(answer any) {
		if refusal, _ := answer.(*op.Error); refusal == nil || !refusal.Code.Retryable() {
			then()
		}
	})
}

func (k *retriedKey) judge(answer any, ended bool) {
	n := k.node
	bound, ok := answer.(*op.Bound)
	switch unnoticed := n.amnesiac && !n.noticedRestore(); {
	case !ok && ended && k.invoice != nil:
		n.count("forgotten keys that their history stopped")
	case !ok && k.invoice != nil && n.amnesiac:
		n.count("forgotten keys that were stopped without a history")
	case !ok:
	case k.invoice == nil:
		k.invoice = bound.Salt
	case !bytes.Equal(k.invoice, bound.Salt) && !unnoticed: // That is the open bug known-4.
		n.fail("%v gave the key %s a second invoice after a restore", n, k.key)
	case ended:
		n.count("stored outcomes given to another history")
	case n.tenant != nil && n.tenant.claims > 0 && n.sound():
		n.count("keys that kept their history through a sealed restore")
	}
}

func (n *node) noticedRestore() bool { return n.evidence != recovery.Unverified || n.birth != 0 }
