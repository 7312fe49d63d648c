package sim

import (
	"slices"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// corrupt turns a peer, or the hub, into a liar for the rest of the storm.
func (w *world) corrupt() {
	if n := pick(w, w.nodes...); n.mayTurnUnsound() {
		w.say(n, "BEGINS TO LIE")
		n.liar = true
	}
}

// tamper returns what goes on the wire for a message: itself, unless its sender lies.
func (k *link) tamper(m lnwire.Message, data []byte) [][]byte {
	if !k.liar || !k.storming {
		return [][]byte{data}
	}
	k.sent = append(k.sent, data)
	// Updates and their signatures are many, and would leave few lies for the splices.
	odds := 6
	if m.Type() >= lnwire.TypeUpdateAddHTLC && m.Type() <= lnwire.TypeChannelReestablish {
		odds = 25
	}
	if !k.oneIn(odds) {
		return [][]byte{data}
	}
	k.count("lies")
	switch earlier := pick(k.world, k.sent...); k.rand.IntN(5) {
	case 0:
		k.say(k, "LIES: drops that")
		return nil
	case 1:
		k.say(k, "LIES: sends that twice")
		return [][]byte{data, data}
	case 2:
		kind, _ := lnwire.TypeOf(earlier)
		k.say(k, "LIES: repeats an earlier %v first", kind)
		return [][]byte{earlier, data}
	}
	const head = 2 + len(ln.ChannelID{})
	if len(data) <= head {
		return nil
	}
	changed, at := slices.Clone(data), head+k.rand.IntN(min(len(data)-head, pick(k.world, 24, 200)))
	changed[at] ^= 1 << k.rand.IntN(8)
	k.say(k, "LIES: flips a bit in byte %d of that", at)
	return [][]byte{changed}
}

// doubleSpend has a peer's owner spend, from another wallet, a coin that the peer has put in a splice.
// The peer's node stays honest, so its channel must stay open.
func (w *world) doubleSpend() {
	var coins []wire.OutPoint
	e := pick(w, where(w.splicing(), func(e *end) bool { return e.node != w.hub && !e.closing })...)
	if e == nil {
		return
	}
	for _, k := range e.stored.Channel.Candidates {
		if tx := w.txs[k.Funding.Hash]; tx != nil {
			for _, in := range tx.TxIn {
				coins = append(coins, in.PreviousOutPoint)
			}
		}
	}
	for _, at := range coins {
		out := w.chain.Output(at)
		if coin, own := e.node.ownScripts()[string(out.Script)]; own {
			coin.OutPoint, coin.Amount = at, out.Amount
			e.node.spendToSelf(coin, out.Script)
			return
		}
	}
}

func (n *node) ownScripts() map[string]wallet.Coin {
	if n.addresses == nil {
		n.addresses = map[string]wallet.Coin{}
		for i := range uint32(20) {
			path := wallet.Path{Change: i > 0, Index: max(i, 1) - 1}
			key := curve.Public(n.ring.Wallet(path.Change, path.Index))
			n.addresses[string(bolt3.KeyOutput(key))] = wallet.Coin{Path: path, Key: key}
		}
	}
	return n.addresses
}

func (n *node) spendToSelf(coin wallet.Coin, script []byte) {
	const fee = 1000
	tx := &wire.MsgTx{Version: 2, TxIn: []*wire.TxIn{{PreviousOutPoint: coin.OutPoint}}, TxOut: []*wire.TxOut{{Value: int64(coin.Amount - fee), PkScript: script}}}
	tx.TxIn[0].Witness = wallet.Sign(n.curve, n.ring, bolt3.NewHasher(tx), 0, coin)
	if n.publishers[tx.TxHash()] == nil && n.chain.Force(tx) == nil {
		n.describe(n, "DOUBLE-SPENDS with", tx)
		n.count("double spends")
		n.publishers[tx.TxHash()] = []*node{n}
	}
}

// cheat has a peer get a revoked commitment mined, on any funding that allows it, and run away.
func (w *world) cheat() {
	w.after(w.upTo(10*time.Second), func() {
		e := pick(w, where(w.openEnds(), func(e *end) bool { return e.node != w.hub && e.sound() && !e.closing })...)
		if e != nil && w.storming {
			e.cheatAndLeave()
		}
	})
}

func (e *end) cheatAndLeave() {
	if e.has("cheat") && e.publishRevoked() {
		e.node.liar = true
		e.node.leave()
	}
}
