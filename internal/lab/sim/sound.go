package sim

import (
	"bytes"
	"time"

	"github.com/fxamacker/cbor/v2"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/simchain"
	"harborlane.example/spliced/internal/money/ledger"
)

// This file has the rule that a node which has lost nothing salvages nothing, however it was first started. It may watch for
// evidence of a loss. But it follows no lost channel, halts for no recovery, and gives no answer that speaks of lost records.

// beganLate is true of half the nodes. Their first start was on copied files, or long after they were made, so they
// cannot tell that they have never run before.
func (n *node) beganLate() bool { return n.ring.NodeID()[5]%2 == 0 }

// firstHeight is where such a node begins to read the chain.
func (n *node) firstHeight() int32 {
	if n.beganLate() {
		return simchain.StartHeight
	}
	return 0
}

// checkNoLostChannel takes each durable write.
func (n *node) checkNoLostChannel(key, value []byte) {
	if !bytes.HasPrefix(key, []byte(keyspace.PeerLeads)) || len(value) == 0 || !n.sound() {
		return
	}
	var lead struct {
		Lost []cbor.RawMessage `cbor:"3,keyasint"`
	}
	n.must(cbor.Unmarshal(value, &lead))
	if len(lead.Lost) > 0 {
		n.fail("%v has lost nothing, and has stored a lost channel", n)
	}
}

// checkNoDoubts takes each answer.
func (n *node) checkNoDoubts(answer any) {
	var doubts op.Doubts
	switch a := answer.(type) {
	case *op.Wallet:
		doubts = a.Doubts
	case *op.Totals:
		doubts = a.Doubts
	case *op.Recovery:
		if a.Halted || a.Channels > 0 {
			doubts = op.DoubtStale
		}
	}
	if doubts != 0 && n.sound() {
		n.fail("%v has lost nothing, and says that its balance is incomplete: %q", n, doubts.Texts())
	}
}

// checkNoPossibleLoss takes each row of an export.
func (n *node) checkNoPossibleLoss(e *ledger.Entry) {
	if e.Kind == ledger.PossibleLoss && n.sound() {
		n.fail("%v has lost nothing, and exports %+v", n, *e)
	}
}

// checkSoundNodes comes when every channel has closed. The peers still hold backups of those channels, and return them
// on their next connection.
func (w *world) checkSoundNodes() {
	for _, c := range where(w.conns, func(c *conn) bool { return !c.severed }) {
		w.sever(c)
	}
	w.sleep(5 * time.Second)
	for _, n := range where(w.nodes, func(n *node) bool { return n.sound() && !n.gone }) {
		w.count("sound nodes asked for their doubts")
		n.try(group.Control, &op.GetWallet{})
		for _, request := range []op.Request{&op.GetTotals{}, &op.GetRecovery{}} {
			_, err := n.AskShards(request)
			w.must(err)
		}
	}
}
