package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/btcsuite/btcd/btcec/v2/ecdsa"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/lab/simchain"
)

// countMoney allows for fees, so it gives only a floor, and only for sound nodes. This file follows every satoshi instead, on restored
// nodes too: a close pays what the wire says, its outputs are swept at a fair fee, and the wallets hold exactly what is left.

func (n *node) honest() bool { return !n.liar && !n.thief }

func (c *channel) honest() bool { return c.ends[0].node.honest() && c.ends[1].node.honest() }

// minedTxs lists those in the best chain that a node has published.
func (w *world) minedTxs() (all []simchain.Record) {
	for height := int32(simchain.StartHeight); height <= w.chain.Tip().Height; height++ {
		for _, tx := range w.chain.Block(height).Txs[1:] {
			if r, _ := w.chain.Lookup(tx.ID); len(w.publishers[tx.ID]) > 0 {
				all = append(all, r)
			}
		}
	}
	return all
}

func (w *world) countExactly() {
	for _, c := range where(w.channels, (*channel).honest) {
		c.checkClosingAmounts()
	}
	for _, r := range w.minedTxs() {
		w.checkFee(r)
	}
	w.await(time.Minute, "the wallets must hold exactly the chain's coins", w.miscountedCoin)
	w.checkAccounts()
}

// checkClosingAmounts holds each output of a close to the transcript. The opener pays for a cooperative one.
func (c *channel) checkClosingAmounts() {
	f, tx := c.current()
	if tx == nil {
		return
	}
	var got, want []ln.Sat
	for _, out := range tx.TxOut {
		got = append(got, ln.Sat(out.Value))
	}
	switch owner := c.ownerOf(tx); {
	case owner != nil:
		want, _ = c.outputs(owner.contents[owner.numbers[tx.TxHash()]].sheet(f.balances, c.proposal.FeeRate), owner.side)
	case isCommitment(tx):
		c.count("closes of an unknown number")
		return
	default:
		s := c.ends[0].sheet()
		r, _ := c.chain.Lookup(tx.TxHash())
		theirs := s.balances[1].Sat()
		if theirs >= c.proposal.DustLimit {
			want = append(want, theirs)
		}
		if len(got) > len(want) { // or the fee has left the opener only dust
			want = append(want, (s.balances[0]+s.balances[1]).Sat()-r.Fee-slices.Max(append(want, 0)))
		}
	}
	slices.Sort(got)
	if slices.Sort(want); !slices.Equal(got, want) {
		c.fail("%v closed with outputs of %v sat, where the wire gives %v", c, got, want)
	}
	c.count("closes counted exactly")
}

// checkFee is the rule that no claim or sweep burns money. The manual lets one begin at twice the estimate and double once
// unseen, and the simulator mines whatever pays the market. Closes, splices and their children have rules of their own.
func (w *world) checkFee(r simchain.Record) {
	const margin, floor = 4, ln.FeeRate(1250)
	publishers := w.publishers[r.ID]
	if len(publishers) > 1 || !publishers[0].honest() || !w.claims(r.Tx) {
		return
	}
	n, dearest := publishers[0], floor
	payer := w.prepayer(r.Tx, n)
	for height := range w.market {
		if height <= r.Height {
			dearest = max(dearest, n.priceAt(height), payer.priceAt(height))
		}
	}
	w.count("fees of claims checked")
	fair, forParent := dearest.Fee(weightBeforeSigning(r.Tx)), ln.Sat(0)
	spent := r.Tx.TxIn[0].PreviousOutPoint
	if parent, _ := w.chain.Lookup(spent.Hash); parent.Height == r.Height && isCommitment(parent.Tx) && w.revoked(parent.ID) {
		forParent = max(0, dearest.Fee(weightOf(parent.Tx))-parent.Fee) // A penalty pays for a revoked commitment that is not yet mined.
	}
	if r.Fee > margin*fair+forParent {
		w.fail("%v paid %d sat for claim %v, where the dearest market asked %d", n, r.Fee, r.ID, fair)
	}
}

// revoked reports whether a transaction is a commitment that its owner has revoked.
func (w *world) revoked(id chainhash.Hash) bool {
	return slices.ContainsFunc(w.channels, func(c *channel) bool {
		return slices.ContainsFunc(c.ends[:], func(e *end) bool {
			number, own := e.numbers[id]
			return own && number < e.other().secrets
		})
	})
}

// weightBeforeSigning counts each signature at its greatest length, as whoever chose the fee had to.
func weightBeforeSigning(tx *wire.MsgTx) ln.Weight {
	const longest = 73 // with its sighash type
	weight := weightOf(tx)
	for _, in := range tx.TxIn {
		for _, item := range in.Witness {
			if _, err := ecdsa.ParseDERSignature(item); err == nil {
				weight += ln.Weight(longest - len(item))
			}
		}
	}
	return weight
}

// prepayer returns the node whose estimate has priced a claim of n's. For a prepaid one that is the payer.
func (w *world) prepayer(tx *wire.MsgTx, n *node) *node {
	parent, _ := w.chain.Lookup(tx.TxIn[0].PreviousOutPoint.Hash)
	c, witness := w.byFunding[parent.Tx.TxIn[0].PreviousOutPoint], tx.TxIn[0].Witness
	if c == nil || len(tx.TxIn) > 1 || len(witness) != htlcWitness || len(witness[3]) != len(ln.Preimage{}) {
		return n
	}
	return c.ends[1-c.endOf(n).side].node
}

// claims reports whether a transaction spends an output of a commitment or of an HTLC transaction, and no anchor.
func (w *world) claims(tx *wire.MsgTx) (claims bool) {
	for _, in := range tx.TxIn {
		parent, _ := w.chain.Lookup(in.PreviousOutPoint.Hash)
		switch out := parent.Tx.TxOut[in.PreviousOutPoint.Index]; {
		case !txscript.IsPayToWitnessScriptHash(out.PkScript):
		case w.byFunding[in.PreviousOutPoint] != nil, ln.Sat(out.Value) == anchor:
			return false
		default:
			claims = true
		}
	}
	return claims
}

// miscountedCoin finds a coin that a wallet has and the chain lacks, or one that the nodes have paid to no wallet and no client.
func (w *world) miscountedCoin() string {
	holders := map[wire.OutPoint]*node{}
	for _, n := range where(w.nodes, func(n *node) bool { return !n.gone }) {
		wallet := n.wallet()
		var sum ln.Sat
		for _, coin := range wallet.Coins {
			out := w.chain.Output(coin.OutPoint)
			if n.honest() && (!out.Unspent || out.Amount != coin.Amount || holders[coin.OutPoint] != nil) {
				return fmt.Sprintf("%v counts %+v, where the chain has %+v", n, coin, out)
			}
			holders[coin.OutPoint], sum = n, sum+coin.Amount
		}
		if shown := wallet.Spendable + wallet.Pending + wallet.Reserved + wallet.AnchorReserve; n.honest() && shown != sum {
			return fmt.Sprintf("%v shows %d sat, and its coins have %d", n, shown, sum)
		}
	}
	someGone := slices.ContainsFunc(w.nodes, func(n *node) bool { return n.gone })
	for _, r := range w.minedTxs() {
		// A liar that has run away is not asked, and any funding's spend may pay it.
		if !w.publishers[r.ID][0].honest() || someGone && !w.claims(r.Tx) {
			continue
		}
		for i, out := range r.Tx.TxOut {
			at := wire.OutPoint{Hash: r.ID, Index: uint32(i)}
			if txscript.IsPayToWitnessPubKeyHash(out.PkScript) && !w.outside[string(out.PkScript)] && w.chain.Output(at).Unspent && holders[at] == nil {
				return fmt.Sprintf("no wallet has the %d sat in %v, which %v published", out.Value, at, w.publishers[r.ID])
			}
		}
	}
	return ""
}
