package wallet

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/keyspace"
)

// present is where a wait begins: past the blocks that a syncing server has yet to give.
func (w *Wallet) present() int32 { return max(w.state.Height, chain.Present(w.source, w.env.Now())) }

// published is the stored record of a transaction that the wallet keeps broadcasting.
type published struct {
	Raw   []byte     `cbor:"1,keyasint"`
	Order uint64     `cbor:"2,keyasint"`
	Since int32      `cbor:"3,keyasint"`
	Fate  chain.Fate `cbor:"4,keyasint"`
	// Signed lists the inputs that need our signature and are not the wallet's coins.
	Signed []wire.OutPoint `cbor:"5,keyasint"`
	Shared *Shared         `cbor:"6,keyasint,omitempty"`
	Close  *Close          `cbor:"7,keyasint,omitempty"`
	// Own is set if the wallet built it from its coins alone.
	Own *own `cbor:"8,keyasint,omitempty"`
	// Undone says that it was final once. The reorg may have taken the wallet's own inputs too.
	Undone bool `cbor:"9,keyasint,omitzero"`
	// Absence is that of a doubtful input.
	Absence absence `cbor:"20,keyasint,omitzero"`

	tx *wire.MsgTx
	id chainhash.Hash
	// unsigned is the weight that one which is being built will have, and owner who builds it.
	unsigned ln.Weight
	owner    string
	// heard is the chain server's last answer to this leader.
	heard *relayed
	// refundFee is set on a refund that an operator has bumped.
	refundFee ln.Sat
}

func storedPublished(value []byte) *published {
	p := codec.Stored[published](value)
	tx, err := chain.DecodeTx(p.Raw)
	if err != nil {
		panic(fmt.Errorf("stored transaction is unreadable: %w", err))
	}
	p.tx, p.id = tx, tx.TxHash()
	p.unfold()
	return p
}

func byOrder(a, b *published) int { return cmp.Compare(a.Order, b.Order) }

func (w *Wallet) loadPublished() {
	w.env.Scan([]byte(keyspace.PublishedTxs), nil, func(_, value []byte) bool {
		w.add(storedPublished(value))
		return true
	})
	slices.SortFunc(w.published, byOrder)
	for _, p := range w.published {
		w.recognise(p)
	}
}

// recognise finds the openings and withdrawals of format 4, which has no Own. Nothing else pays others from the wallet's coins alone.
func (w *Wallet) recognise(p *published) {
	if p.Own != nil || len(p.Signed) > 0 || w.hasForeignInput(p) {
		return
	}
	w.lookAhead()
	if !slices.ContainsFunc(p.tx.TxOut, func(out *wire.TxOut) bool { return w.scripts[string(out.PkScript)] == nil }) {
		return
	}
	var coins []Coin
	for _, in := range p.tx.TxIn {
		coins = append(coins, w.coins[in.PreviousOutPoint].Coin)
	}
	p.Own = &own{Coins: coins, Fee: feeOf(p.tx, coins), BumpAt: p.Since + bumpAfter}
}

// adoptChildren takes over the bumps of a settlement's child whose parent has become final without it.
func (w *Wallet) adoptChildren() (changed bool) {
	for _, p := range w.published {
		if p.Own != nil || len(p.Signed) == 0 || !p.unmined() {
			continue
		}
		var coins []Coin
		for _, in := range p.tx.TxIn {
			if c := w.coins[in.PreviousOutPoint]; c != nil && chain.Depth(c.Height, w.state.Height) >= chain.FinalDepth {
				coins = append(coins, c.Coin)
			}
		}
		if len(coins) == len(p.tx.TxIn) {
			p.Own, changed = &own{Coins: coins, Fee: feeOf(p.tx, coins), BumpAt: w.state.Height, Sweep: true}, true
			w.savePublished(p)
		}
	}
	return changed
}

func (w *Wallet) savePublished(p *published) {
	w.env.Put(txKey(keyspace.PublishedTxs, p.id), codec.Marshal(p.folded()))
}

// Publish stores a signed transaction and broadcasts it through the gate, and again after each
// block until it or a conflict is final. Until then no coin that it spends is selected, reserved or
// not.
//
// It is broadcast in place of an earlier one with which it shares an input of ours, for as long as it
// can still confirm. Ours are the wallet's coins and those in signed, such as a channel's funding. An
// input that a peer controls supersedes nothing, or a peer could silence one transaction by putting
// its coin in another.
func (w *Wallet) Publish(tx *wire.MsgTx, signed ...wire.OutPoint) {
	w.publish(&published{Signed: signed}, tx)
}

func (w *Wallet) publish(p *published, tx *wire.MsgTx) {
	p.Raw, p.Since, p.tx, p.id = chain.EncodeTx(tx), w.present(), tx.Copy(), tx.TxHash()
	p.Fate = w.knownFate(p)
	if n := len(w.published); n > 0 {
		p.Order = w.published[n-1].Order + 1
	}
	if old := w.find(p.id); old != nil {
		p.Fate = old.Fate
		if old.Close != nil { // each connection signs it again
			p.Since, p.Close = old.Since, old.Close
		}
		if !w.contested(old) { // a listing in pages goes by its place
			p.Order = old.Order
		}
		w.drop(p.id)
	}
	w.findBeaten(p)
	w.building = slices.DeleteFunc(w.building, func(built *published) bool { return built.id == p.id })
	w.add(p)
	slices.SortStableFunc(w.published, byOrder)
	w.savePublished(p)
	if p.Fate == (chain.Fate{}) {
		w.broadcast(p)
	}
}

// contested reports whether a later transaction shares an input with p.
func (w *Wallet) contested(p *published) bool {
	inputs := map[wire.OutPoint]bool{}
	for _, in := range p.tx.TxIn {
		inputs[in.PreviousOutPoint] = true
	}
	return slices.ContainsFunc(w.published, func(other *published) bool {
		return other.Order > p.Order && slices.ContainsFunc(other.tx.TxIn, func(in *wire.TxIn) bool { return inputs[in.PreviousOutPoint] })
	})
}

// Forget stops broadcasting a transaction, and frees the unreserved coins that it spends. It is for
// one that can never confirm although none of its inputs is spent: the child of a transaction that
// has lost. If that parent was published here too, the wallet does this by itself.
func (w *Wallet) Forget(id chainhash.Hash) {
	w.drop(id)
	// Every member of a settlement says this of each candidate that lost, so the usual answer must be quick.
	for w.spends[id] > 0 {
		w.Forget(w.published[slices.IndexFunc(w.published, func(p *published) bool { return p.spendsFrom(id) })].id)
	}
}

// Sends reports whether a transaction is published, and not yet dropped.
func (w *Wallet) Sends(id chainhash.Hash) bool { return w.find(id) != nil }

// find returns nil if no such transaction is published.
func (w *Wallet) find(id chainhash.Hash) *published {
	if i := slices.IndexFunc(w.published, func(p *published) bool { return p.id == id }); i >= 0 {
		return w.published[i]
	}
	return nil
}

func (w *Wallet) add(p *published) {
	w.published = append(w.published, p)
	for _, in := range p.tx.TxIn {
		w.spends[in.PreviousOutPoint.Hash]++
	}
}

func (w *Wallet) drop(id chainhash.Hash) {
	i := slices.IndexFunc(w.published, func(p *published) bool { return p.id == id })
	if i < 0 {
		return
	}
	p := w.published[i]
	if p.Own != nil {
		w.dropped(p)
	}
	for _, in := range p.tx.TxIn {
		parent := in.PreviousOutPoint.Hash
		w.spends[parent]--
		if w.spends[parent] == 0 {
			delete(w.spends, parent)
		}
	}
	w.published = slices.Delete(w.published, i, i+1)
	w.env.Delete(txKey(keyspace.PublishedTxs, id))
}

// follow applies a block to the published transactions, and drops those that are decided.
func (w *Wallet) follow(b *chain.Block) (changed bool) {
	var won, lost []chainhash.Hash
	for _, p := range w.published {
		if p.Fate.Apply(b, p.id, p.tx) {
			w.savePublished(p)
			changed = true
			if p.Own != nil {
				w.fated(p)
			}
		}
		switch final := p.Fate.Final(b.Height); {
		case final && p.Fate.ConfirmedAt != 0:
			won = append(won, p.id)
		case final:
			lost = append(lost, p.id)
		}
	}
	for _, id := range won {
		w.drop(id)
	}
	for _, id := range lost {
		w.Forget(id)
	}
	return changed || len(won)+len(lost) > 0
}

// live returns the unconfirmed transactions that nothing has beaten or superseded, oldest first.
func (w *Wallet) live() []*published {
	var live []*published
	claimed := map[wire.OutPoint]bool{}
	for _, p := range slices.Backward(w.published) {
		if p.Fate != (chain.Fate{}) || slices.ContainsFunc(p.tx.TxIn, func(in *wire.TxIn) bool { return claimed[in.PreviousOutPoint] }) {
			continue
		}
		for _, in := range p.tx.TxIn {
			if o := in.PreviousOutPoint; p.Own != nil || w.coins[o] != nil || slices.Contains(p.Signed, o) {
				claimed[o] = true
			}
		}
		live = append(live, p)
	}
	slices.Reverse(live)
	return live
}

// expected is live without the descendants of superseded transactions. Those are still broadcast, since
// the mempool may have kept their parents, but their money is in the replacement too. Nor has it the unfunded,
// or the ownerless, whose coins show as reserved since their change cannot be counted.
func (w *Wallet) expected() []*published {
	live := w.live()
	superseded := map[chainhash.Hash]bool{}
	for _, p := range w.published {
		superseded[p.id] = p.Fate.ConfirmedAt == 0 && !slices.Contains(live, p)
	}
	return slices.DeleteFunc(live, func(p *published) bool {
		superseded[p.id] = w.unfunded(p) || p.ownerless() || slices.ContainsFunc(p.tx.TxIn, func(in *wire.TxIn) bool { return superseded[in.PreviousOutPoint.Hash] })
		return superseded[p.id]
	})
}

// promised maps each coin that a published transaction could yet spend to the latest such.
func (w *Wallet) promised() map[wire.OutPoint]*published {
	promised := map[wire.OutPoint]*published{}
	for _, p := range w.published {
		for _, in := range p.tx.TxIn {
			if w.coins[in.PreviousOutPoint] != nil {
				promised[in.PreviousOutPoint] = p
			}
		}
	}
	return promised
}

func (w *Wallet) rebroadcast() {
	live := w.live()
	for _, p := range live {
		level := slog.LevelWarn
		if w.parentIsReplaced(p, live) { // It is sent only in case the mempool has kept that parent.
			level = slog.LevelDebug
		}
		w.broadcastAt(p, level)
	}
}

func (w *Wallet) parentIsReplaced(p *published, live []*published) bool {
	return slices.ContainsFunc(p.tx.TxIn, func(in *wire.TxIn) bool {
		parent := w.find(in.PreviousOutPoint.Hash)
		return parent != nil && parent.Fate.ConfirmedAt == 0 && !slices.Contains(live, parent)
	})
}

// Refused is posted to the wallet's group when the mempool does not take a published transaction.
type Refused struct {
	TxID chainhash.Hash
	// Crowded says that it has more unconfirmed relatives than the mempool allows.
	Crowded bool
}

func (w *Wallet) broadcast(p *published) { w.broadcastAt(p, slog.LevelWarn) }

// broadcastAt logs a refusal at that level.
func (w *Wallet) broadcastAt(p *published, level slog.Level) {
	env, source, log, tx, id, followed := w.env, w.source, w.Log, p.tx, p.id, p.Own != nil || p.Close != nil || p.refundFee != 0
	w.env.Emit(tx, func() {
		source.Broadcast(tx, func(err error) {
			if err != nil {
				log.Log(context.Background(), level, "transaction refused; trying again after the next block", "txid", id, "error", err)
				env.Post(&Refused{TxID: id, Crowded: chain.Says(err, "too-long-mempool-chain", "too-large-cluster")})
			}
			if followed {
				env.Post(&relayed{p, err})
			}
		})
	})
}
