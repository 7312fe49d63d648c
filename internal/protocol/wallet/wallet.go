// Package wallet is a node's money on chain: P2WPKH coins at BIP 84 paths, their reservations, and
// the transactions that the node wants confirmed. It is a state machine inside the control group.
package wallet

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"log/slog"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/groupkit/feed"
	"harborlane.example/spliced/internal/money/recovery"
)

// Path says which of the seed's keys owns a coin.
type Path struct {
	Change bool   `cbor:"1,keyasint"`
	Index  uint32 `cbor:"2,keyasint"`
}

// Coin is a P2WPKH output of the wallet.
type Coin struct {
	OutPoint wire.OutPoint `cbor:"1,keyasint"`
	Amount   ln.Sat        `cbor:"2,keyasint"`
	Path     Path          `cbor:"3,keyasint"`
	Key      curve.Point   `cbor:"4,keyasint"`
}

// coin is the stored record of a Coin. It outlives its spend, so that a reorg can bring it back.
type coin struct {
	Coin `cbor:"1,keyasint"`
	// Height is 0 if the block that made it was undone.
	Height   int32 `cbor:"2,keyasint"`
	Coinbase bool  `cbor:"3,keyasint"`
	// BigParent says that its transaction does not fit a tx_add_input message.
	BigParent bool           `cbor:"4,keyasint"`
	SpentAt   int32          `cbor:"5,keyasint"`
	SpentBy   chainhash.Hash `cbor:"6,keyasint"`
	// RestsUntil is the height up to which a reorg may yet settle what happened to it.
	RestsUntil int32  `cbor:"7,keyasint"`
	Owner      string `cbor:"8,keyasint"`
	// Claimant is the channel whose claims it pays for, if that is what Owner holds it for.
	Claimant ln.ShortID `cbor:"9,keyasint,omitzero"`
	// Announced says that its Deposit has been raised.
	Announced bool `cbor:"10,keyasint,omitzero"`
	// Abandoned says that it has long been undone, and is no longer waited for.
	Abandoned bool `cbor:"11,keyasint,omitzero"`
	// Absence is that of any funding which its undone transaction could spend.
	Absence absence `cbor:"20,keyasint,omitzero"`
}

func (c *coin) unspent() bool { return c.Height != 0 && c.SpentAt == 0 }

func (c *coin) ripe(tip int32) bool {
	need := chain.FinalDepth
	if c.Coinbase {
		need = chain.CoinbaseMaturity
	}
	return chain.Depth(c.Height, tip) >= need && tip >= c.RestsUntil
}

// state is the record of all that is not a coin or a transaction.
type state struct {
	Height  int32  `cbor:"1,keyasint"`
	Receive branch `cbor:"2,keyasint"`
	Change  branch `cbor:"3,keyasint"`
	// Earmarks holds what each owner will need.
	Earmarks map[string]ln.Sat `cbor:"4,keyasint,omitempty"`
	// Promises are earmarks that have yet to arrive.
	Promises map[string]promise `cbor:"5,keyasint,omitempty"`
	// Recalls has the needs for which coins have lately been recalled, so that a new leader keeps those for them too.
	Recalls map[ln.ShortID]recallFor `cbor:"6,keyasint,omitzero"`
	// SwapIns has the receiving addresses whose deposits are to join a channel.
	SwapIns indexSet `cbor:"7,keyasint,omitzero"`
	// DeclinedThrough, if set, is the last block that was final when a swap-in was cancelled. Only a later deposit starts another.
	DeclinedThrough int32 `cbor:"14,keyasint,omitzero"`
	// Searching says that a light wallet has been restored, and has yet to read up to the tip.
	Searching bool `cbor:"30,keyasint,omitzero"`
	// LostUpTo is one past the last receiving address that a light wallet may have given out before it was restored.
	LostUpTo uint32 `cbor:"31,keyasint,omitzero"`
	// SkippedTo is the first one that it has given out since.
	SkippedTo uint32 `cbor:"83,keyasint,omitzero"`
	// Refiling has the dates of the transactions that a replay has undone, until their blocks bring them again.
	Refiling []filing `cbor:"32,keyasint,omitzero"`
	// CloseCosts has the day's peak, and the lower ones that will follow it.
	CloseCosts []closeCost `cbor:"34,keyasint,omitzero"`
	// NotedFrom, if set, is the height from which keyspace.Pushes has every funding.
	NotedFrom int32 `cbor:"41,keyasint,omitzero"`
	// Unsought says that a restored wallet has yet to search the mempool at the tip.
	Unsought bool `cbor:"42,keyasint,omitzero"`
}

func coinKey(o wire.OutPoint) []byte {
	return binary.BigEndian.AppendUint32(txKey(keyspace.Coins, o.Hash), o.Index)
}

func txKey(prefix string, id chainhash.Hash) []byte { return append([]byte(prefix), id[:]...) }

// Wallet belongs to its group's App, and is not safe for concurrent use.
type Wallet struct {
	// Log hears of refused broadcasts. It may be replaced after Load.
	Log *slog.Logger
	// AnchorReserve is how much to keep for the fees of closes. It may be set after Load.
	AnchorReserve ln.Sat
	// Allowed bounds where withdrawals go. It may be set after Load.
	Allowed op.AllowedScripts
	// SwapInReason is why the deposits that SwapIn has returned joined no channel. Its caller sets it.
	SwapInReason string
	// Pool is how many coins to keep, so that many transactions can be open at once. It may be set after Load.
	Pool int
	// Gap is how many addresses past the last that was paid may be given out, if not 20. It may be set after Load.
	Gap uint32
	// Restored says that the seed has been in use before. It may be set after Load.
	Restored bool
	// FromSeed says that the operator has restored the node from its seed. It may be set after Load.
	FromSeed bool
	// MayBeCopy says that the node first started late, as a copy from before its real first start would. That is no evidence
	// of a loss, so the wallet only reads more and skips some addresses. It may be set after Load.
	MayBeCopy bool
	// History is its group's. It may be set after Load.
	History *recovery.History
	// Decided hears that a transaction from Send is final, or can never be mined. It may be set after Load.
	Decided func(id chainhash.Hash, mined bool)
	// Bumped hears what an unasked bump has cost for a name from Attribute. It may be set after Load.
	Bumped func(name string, fee ln.Sat)
	// Feed keeps its mined transactions. It may be set after Load.
	Feed *feed.Feed
	// Stale, if set, says why the blocks that it has been given may not be all.
	Stale func() string
	// Cut, if set, dates its answers for a reader of the shard's too.
	Cut func() op.Cut

	Lender   Lender
	Splitter Splitter
	Refunder Refunder

	env    group.Env
	ring   *keys.Ring
	source chain.Source
	state  state

	coins map[wire.OutPoint]*coin
	// held has the owners of change that no block has yet. It is not stored, since a new leader drops what was being built.
	held map[wire.OutPoint]string
	// waiting has the reservations that were refused since the last block. It is not stored, since their owners ask after each.
	waiting map[string]Need
	// building holds the transactions from Build that are neither sent nor released.
	building []*published
	relay
	lost       lostSpends
	spliceOuts spliceOuts
	// pushesPruned is the height at which old pushes were last deleted.
	pushesPruned int32
	// closeReports are those of the last few blocks.
	closeReports []closeReport
	// inherited says that an earlier self may have given out addresses, and wide that they are looked for.
	inherited, wide bool
	// young holds the coins that are not yet final.
	young   []*coin
	scripts map[string]*address
	// published is in order of publication, and spends counts their inputs by the transaction that each comes from.
	published []*published
	spends    map[chainhash.Hash]int
}

// Load reads the wallet from its group's store, and broadcasts again what is still unconfirmed.
func Load(env group.Env, ring *keys.Ring, source chain.Source) *Wallet {
	w := &Wallet{
		Log: slog.New(slog.DiscardHandler), Decided: func(chainhash.Hash, bool) {}, History: new(recovery.History), env: env, ring: ring, source: source,
		waiting: map[string]Need{},
		coins:   map[wire.OutPoint]*coin{}, held: map[wire.OutPoint]string{}, scripts: map[string]*address{}, spends: map[chainhash.Hash]int{},
		relay: relay{map[chainhash.Hash]bool{}, map[chainhash.Hash][]*group.Call{}},
	}
	if data := env.Get([]byte(keyspace.Wallet)); data != nil {
		w.state, w.inherited = *codec.Stored[state](data), true
	}
	env.Scan([]byte(keyspace.Coins), nil, func(_, value []byte) bool {
		c := codec.Stored[coin](value)
		w.coins[c.OutPoint] = c
		if chain.Depth(c.Height, w.state.Height) < chain.FinalDepth {
			w.young = append(w.young, c)
		}
		return true
	})
	w.Lender.wallet, w.Splitter.wallet, w.Refunder.wallet = w, w, w
	w.loadPublished()
	w.loadSpliceOuts()
	w.Refunder.load()
	w.rebroadcast()
	return w
}

// Resume tells a loaded wallet the height of its group's stored cursor. The wallet's own record may
// be older, since blocks that do not concern it write nothing.
func (w *Wallet) Resume(height int32) {
	w.state.Height = max(w.state.Height, height)
	w.findBeaten(w.published...) // which an earlier release did not
	w.Lender.resume()
	if w.state.Unsought {
		w.SeekLostSpends()
	}
}

// Height is that of the last block connected.
func (w *Wallet) Height() int32 { return w.state.Height }

func (w *Wallet) saveState() { w.env.Put([]byte(keyspace.Wallet), codec.Marshal(&w.state)) }

func (w *Wallet) saveCoin(c *coin) { w.env.Put(coinKey(c.OutPoint), codec.Marshal(c)) }

// coinsWhere is the way to walk the coins, since it gives them in a fixed order.
func (w *Wallet) coinsWhere(keep func(*coin) bool) []*coin {
	var coins []*coin
	for _, c := range w.coins {
		if keep(c) {
			coins = append(coins, c)
		}
	}
	slices.SortFunc(coins, func(a, b *coin) int { return compareOutPoints(a.OutPoint, b.OutPoint) })
	return coins
}

func compareOutPoints(a, b wire.OutPoint) int {
	return cmp.Or(bytes.Compare(a.Hash[:], b.Hash[:]), cmp.Compare(a.Index, b.Index))
}

// OwnCoin returns the Coin for an output, confirmed or not, that pays a script from NewScript.
func (w *Wallet) OwnCoin(at wire.OutPoint, out *wire.TxOut) Coin {
	w.lookAhead()
	a := w.scripts[string(out.PkScript)]
	return Coin{OutPoint: at, Amount: ln.Sat(out.Value), Path: a.path, Key: a.key}
}

// PrevTx returns the transaction that made one of the wallet's coins, without witnesses, or nil.
// The caller must not change it.
func (w *Wallet) PrevTx(o wire.OutPoint) []byte {
	return w.env.Get(txKey(keyspace.CoinParents, o.Hash))
}

// parentInputs returns what the transaction that made a coin has spent, or nil if there is no PrevTx.
func (w *Wallet) parentInputs(c *coin) []wire.OutPoint {
	var parent wire.MsgTx
	if parent.DeserializeNoWitness(bytes.NewReader(w.PrevTx(c.OutPoint))) != nil {
		return nil
	}
	spent := make([]wire.OutPoint, len(parent.TxIn))
	for i, in := range parent.TxIn {
		spent[i] = in.PreviousOutPoint
	}
	return spent
}

// usefulWeight is that of a small settlement. A coin that could not pay for one does not count as free.
const usefulWeight ln.Weight = 4000

// View lists the wallet as it will be once its published transactions confirm: their inputs are
// gone, and what they pay back is pending.
func (w *Wallet) View() *op.Wallet {
	view := &op.Wallet{Height: w.state.Height, Doubts: w.doubts()}
	if w.Stale != nil {
		view.Stale = w.Stale()
	}
	var incoming []op.Coin
	leaving := map[wire.OutPoint]bool{}
	for _, p := range w.expected() {
		w.lookAhead()
		for _, in := range p.tx.TxIn {
			leaving[in.PreviousOutPoint] = true
		}
		for n, out := range w.trusted(p) {
			if w.scripts[string(out.PkScript)] != nil {
				incoming = append(incoming, op.Coin{OutPoint: wire.OutPoint{Hash: p.id, Index: uint32(n)}, Amount: ln.Sat(out.Value)})
			}
		}
	}
	promised := w.promised()
	reserve := w.reserve(promised)
	useful := w.source.FeeRate().Fee(usefulWeight)
	for _, c := range w.coinsWhere(func(c *coin) bool { return c.unspent() && !leaving[c.OutPoint] }) {
		row := op.Coin{OutPoint: c.OutPoint, Amount: c.Amount, Confirmations: chain.Depth(c.Height, view.Height), ReservedBy: c.Owner}
		if p := promised[c.OutPoint]; p != nil && c.Owner == "" {
			row.ReservedBy = "transaction " + p.id.String()
		} else if reserve[c.OutPoint] {
			row.ReservedBy = anchorOwner
		}
		switch {
		case row.ReservedBy == anchorOwner:
			view.AnchorReserve += c.Amount
		case row.ReservedBy != "":
			view.Reserved += c.Amount
		case c.ripe(view.Height) && !w.awaitsLock(c):
			view.Spendable += c.Amount
			if c.Amount >= useful {
				view.FreeCoins++
			}
		default:
			view.Pending += c.Amount
		}
		view.Coins = append(view.Coins, row)
	}
	for _, row := range incoming {
		if !leaving[row.OutPoint] {
			view.Pending += row.Amount
			view.Coins = append(view.Coins, row)
		}
	}
	return view
}

// sent lists the unconfirmed transactions that the wallet has built.
func (w *Wallet) sent() (ids []chainhash.Hash) {
	for _, p := range w.published {
		if p.Own != nil {
			ids = append(ids, p.id)
		}
	}
	return ids
}

func answer[A any](a *A, err *op.Error) any {
	if err != nil {
		return err
	}
	return a
}

// Call answers the requests that concern only the wallet. It returns false for any other request.
func (w *Wallet) Call(call *group.Call) bool {
	switch request := call.Request.(type) {
	case *op.NewAddress:
		call.Reply(answer(w.address(request)))
	case *op.GetWallet:
		view := w.View()
		view.SwapInWaiting, view.SwapInReason = w.waitingSwapIns()
		if request.WithAddresses {
			view.Addresses, view.Sent = w.latestAddresses(), w.sent()
		}
		if request.WithKept {
			view.Kept = view.Spendable - min(view.Spendable, w.unkept())
		}
		if w.Cut != nil {
			view.Cut = w.Cut()
		}
		call.Reply(view)
	case *op.GetBooks:
		call.Reply(answer(w.books()))
	case *op.Withdraw:
		call.Reply(answer(w.withdraw(request)))
	case *op.ListWalletTxs:
		call.Reply(answer(w.transactions(request)))
	case *op.ListWithdrawals:
		call.Reply(w.withdrawals(request))
	case *op.GetRelay:
		call.Reply(w.relayOf(request.TxID))
	case *op.BumpTx:
		w.bump(request, call)
	default:
		return false
	}
	return true
}

// Sum is what the coins are worth.
func Sum(coins []Coin) (total ln.Sat) {
	for _, c := range coins {
		total += c.Amount
	}
	return total
}
