package onchain

import (
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/money/feebump"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/money/sweep"
	"harborlane.example/spliced/internal/protocol/wallet"
)

const (
	// maxNeeds bounds the requests that one Monitor has with the wallet at a time.
	maxNeeds = 16
	// maxCoinsPerNeed keeps a claim from swelling with small coins.
	maxCoinsPerNeed = 8
)

// use says what a lease pays for. The numbers are stored.
type use uint8

const (
	unused    use = iota
	forAnchor     // all the anchor transactions, of which only one can confirm
	forTimeouts
	forSuccesses
	_ // 4 is in older records

	// forTimeoutParts is the first of maxParts uses, for timeouts that have been split. It has the largest HTLCs.
	forTimeoutParts use = 128
)

// lease is a UTXO lease: it names the coins of one transaction. They stay with it through its replacements, so that our
// transactions do not evict each other.
type lease struct {
	_      struct{} `cbor:",toarray"`
	Use    use
	Expiry uint32
}

type heldCoin struct {
	Coin    wallet.Coin `cbor:"1,keyasint"`
	Lease   lease       `cbor:"2,keyasint"`
	SpentAt int32       `cbor:"3,keyasint"`
	// Beside has the first input of each transaction that it has been signed into.
	Beside []wire.OutPoint `cbor:"4,keyasint,omitempty"`
	// Fee and Weight describe the claim that it was last taken from.
	Fee    ln.Sat    `cbor:"5,keyasint,omitzero"`
	Weight ln.Weight `cbor:"6,keyasint,omitzero"`
	// UsedAt is when its lease could last pay the market. Tries counts those blocks, while that was not pressing.
	UsedAt int32 `cbor:"7,keyasint,omitzero"`
	Tries  int32 `cbor:"8,keyasint,omitzero"`
	// Rival is another lease's transaction that spends it, until one of this lease has outbid that.
	Rival *wallet.Rival `cbor:"9,keyasint,omitzero"`
}

// shortage is what a lease lacks.
type shortage struct {
	lease lease
	need  wallet.Need
}

// Grant answers one Need, with no coins if the wallet refused. Height is as in View.
func (c *Monitor) Grant(coins []wallet.Coin, height int32) {
	c.state.Asking--
	if len(coins) == 0 {
		c.state.RefusedAt = height
	}
	for _, coin := range coins {
		c.Take(coin)
	}
}

// AskAgain lets the next Act repeat a Need that the wallet has refused in this block.
func (c *Monitor) AskAgain() { c.state.RefusedAt = 0 }

// Contest notes the transactions that the wallet has named with the coins of a Grant.
func (c *Monitor) Contest(coins []wallet.Returned) {
	for _, r := range coins {
		for i := range c.state.Coins {
			if held := &c.state.Coins[i]; held.Coin == r.Coin {
				held.Rival = r.Rival
			}
		}
	}
}

// Unanswered reports whether the close has no coin, and the wallet has let a whole block pass without an answer.
func (c *Monitor) Unanswered(height int32) bool {
	return c.state.walletSilent(height) && c.Coins() == 0
}

func (s *state) walletSilent(height int32) bool { return s.Asking > 0 && s.AskedAt+1 < height }

// Take adds a coin. A late Grant may bring one that was taken meanwhile.
func (c *Monitor) Take(coin wallet.Coin) {
	if !slices.ContainsFunc(c.state.Coins, func(held heldCoin) bool { return held.Coin == coin && held.SpentAt == 0 }) {
		c.state.Coins = append(c.state.Coins, heldCoin{Coin: coin})
	}
}

// CoinSpent tells of a spend in a block that may have passed before the coin's Grant came.
func (c *Monitor) CoinSpent(coin wire.OutPoint, height int32) {
	for i := range c.state.Coins {
		if held := &c.state.Coins[i]; held.Coin.OutPoint == coin && held.SpentAt == 0 {
			held.SpentAt = height
			clear(c.offered)
		}
	}
}

// noteSigning remembers that coins are being signed into tx, and whether that outbids their rivals.
func (t *pass) noteSigning(coins []wallet.Coin, tx *wire.MsgTx, outbids bool) {
	first := tx.TxIn[0].PreviousOutPoint
	for i := range t.state.Coins {
		held := &t.state.Coins[i]
		if held.SpentAt != 0 || !slices.Contains(coins, held.Coin) {
			continue
		}
		if !slices.Contains(held.Beside, first) {
			held.Beside = append(held.Beside, first)
		}
		if outbids {
			held.Rival = nil
		}
	}
}

// floor is the least fee with which a transaction replaces the rivals of its coins, or zero if they have none.
func (t *pass) floor(q quote, coins []wallet.Coin) ln.Sat {
	var all rivals
	for _, held := range t.state.Coins {
		if q.claims > 0 && slices.Contains(coins, held.Coin) {
			all = all.with(held.Rival)
		}
	}
	tx := q.tx(q.weightWith(len(coins)))
	tx.Replaces = t.replaced(q)
	return all.floor(tx)
}

// outbidding returns the quote of a transaction that must pay that floor. It may take all that the transaction recovers, now and when it is sent again.
func (t *pass) outbidding(q quote, coins []wallet.Coin) quote {
	if floor := t.floor(q, coins); floor <= q.value {
		q.floor, q.limit = floor, max(q.limit, floor)
	}
	if last := t.state.Bids[q.id]; t.MaySleep && q.claims > 0 && last.Claims == q.claims {
		q.limit = max(q.limit, min(last.Fee, q.value))
	}
	return q
}

func (t *pass) final(at int32) bool { return chain.Depth(at, t.Height) >= chain.FinalDepth }

// fund adds wallet coins and change to tx, whose own inputs exceed its outputs by surplus, and signs
// the coins. It returns nil if there is nothing to publish now.
func (t *pass) fund(tx *wire.MsgTx, q quote, surplus ln.Sat) *bolt3.Hasher {
	if b := t.raise(q, q.weightWith(1)); q.parentPays(b) {
		t.state.Bids[q.id] = b
		return nil
	}
	if !t.borrows(q) || t.offered[q.id] {
		return nil
	}
	return t.pay(tx, q, t.gather(q, surplus))
}

// parentPays reports whether the parent's own fee is the bid.
func (q *quote) parentPays(b bid) bool {
	return b.Rate == q.parent().Rate() && b.Fee == 0 && q.arrears == 0
}

// funds are the coins of a lease.
type funds struct {
	coins []wallet.Coin
	// available is what they and the transaction's own surplus can pay, and still leave change.
	available ln.Sat
	// enough says that the transaction wants no more.
	enough bool
}

// usable is how much a transaction can pay with so many coins, and still leave what it must. A child's change gives way
// to the market's rate, unless the close is pinned: then to follow the market would probably only burn the coin.
func (t *pass) usable(q quote, coins int, available ln.Sat) ln.Sat {
	if q.change > 0 && !t.state.Pinned && t.marketFee(q, q.weightWith(coins)) <= available {
		return available
	}
	return available - q.headroom(coins) - q.change
}

// mayBid is how much of the funds a transaction may bid.
func (t *pass) mayBid(q quote, f funds) ln.Sat {
	coins, last := len(f.coins), t.replaced(q)
	weight, most := q.weightWith(coins), t.usable(q, coins, f.available)
	if q.claims > 1 && t.marketFee(q, weight) > most { // it will probably have to shrink, perhaps by only one claim
		most -= ln.MinFeeRate.Fee(weight)
	}
	if last.Weight == weight {
		most = max(most, last.Fee)
	}
	return min(f.available, most, max(f.available/2, t.essentialFee(q, coins), last.Fee))
}

// pay is the part of fund that follows gather.
func (t *pass) pay(tx *wire.MsgTx, q quote, f funds) *bolt3.Hasher {
	if t.doubted() > 0 && !f.enough {
		f = t.strongest(q, f)
	}
	coins, total := f.coins, f.available+bolt3.DustLimit(t.snap.Sweep)
	// Coins that cannot match the prepaid claims would only keep those out of the mempool.
	if len(coins) == 0 || total-q.headroom(len(coins)) < t.matchPrepaid(q, len(coins)) && t.state.Bids[q.id].Claims == 0 {
		return nil
	}
	if t.holdsBack(q, f) {
		return nil
	}
	q = t.outbidding(q, coins)
	q.credit, q.ceiling = q.creditWithin(f), t.ceiling(q, f)
	if t.MaySleep && q.floor == 0 {
		f = t.fewest(q, f)
	}
	next := t.nextBid(q, q.weightWith(len(f.coins)), t.mayBid(q, f))
	if next.Fee == 0 || q.parentPays(t.raise(q, next.Weight)) {
		return nil
	}
	if t.Caveats.Unseconded && next.Rate == q.ceiling {
		t.cappedAt = next.Rate
	}
	// When short, we offer what we have, and improve on it as soon as more coins come.
	t.state.Bids[q.id], t.offered[q.id] = next, f.enough

	t.noteSigning(f.coins, tx, q.floor > 0 && next.Fee >= q.floor)
	return t.addCoins(tx, f.coins, wire.NewTxOut(int64(f.available+bolt3.DustLimit(t.snap.Sweep)-next.Fee), t.changeFor(q)))
}

// addCoins appends signed inputs and their change, and returns the hasher with which to sign the other inputs.
func (c *Monitor) addCoins(tx *wire.MsgTx, coins []wallet.Coin, change *wire.TxOut) *bolt3.Hasher {
	first := len(tx.TxIn)
	for _, coin := range coins {
		sweep.AddInput(tx, coin.OutPoint)
	}
	tx.AddTxOut(change)
	h := bolt3.NewHasher(tx)
	for i, coin := range coins {
		tx.TxIn[first+i].Witness = wallet.Sign(c.cfg.Curve, c.cfg.Ring, h, first+i, coin)
	}
	return h
}

// matchPrepaid is the least that a batch must pay to do as well as its prepaid claims. The wallet has seen to it that coins pay
// the believed rate, but if that is in doubt they must also pay for their own weight.
func (t *pass) matchPrepaid(q quote, coins int) ln.Sat {
	if t.doubted() == 0 || q.prepaid == 0 {
		return q.prepaid
	}
	rate := min(t.doubted(), feebump.Bid{Fee: q.prepaid, Weight: q.fallback.Weight}.Rate())
	return max(q.prepaid, rate.Fee(q.fallback.Weight+risk.BatchWeight+ln.Weight(coins)*bolt3.KeyInputWeight))
}

func (q *quote) weightWith(coins int) ln.Weight {
	return q.weight + ln.Weight(coins)*bolt3.KeyInputWeight
}

// held returns the coins that a lease has now. surplus is as for fund.
func (t *pass) held(p lease, surplus ln.Sat) funds {
	f := funds{available: surplus - bolt3.DustLimit(t.snap.Sweep)}
	for _, held := range t.state.Coins {
		if held.Lease == p && held.SpentAt == 0 {
			f.coins, f.available = append(f.coins, held.Coin), f.available+held.Coin.Amount
		}
	}
	return f
}

// gather returns the lease's coins, after topping it up from the free ones. It notes what they lack.
func (t *pass) gather(q quote, surplus ln.Sat) funds {
	has := t.held(q.id.Lease, surplus)
	coins, total := has.coins, has.available
	for {
		q := t.outbidding(q, coins)
		next := t.nextBid(q, q.weightWith(max(1, len(coins))), q.limit)
		available := t.usable(q, max(1, len(coins)), total)
		paysMarket := len(coins) > 0 && available >= max(t.marketFee(q, q.weightWith(len(coins))), q.prepaid)
		wanted := min(next.Fee, t.essentialFee(q, len(coins)))
		overbids := wanted < next.Fee && available >= wanted
		if overbids {
			wanted = 2 * next.Fee
		}
		lacks := max(wanted, q.prepaid) + t.keptBack(q, max(1, len(coins))) - available
		if next.Fee == 0 || lacks <= 0 {
			return funds{coins, total, true}
		}
		need := t.need(q, next, lacks)
		free := slices.IndexFunc(t.state.Coins, func(h heldCoin) bool {
			if h.Lease.Use == unused && t.leavesToCut(h, need) {
				return false
			}
			// One that a dearer claim could still spend may keep this one out of the mempool, so it is the last resort.
			rival := t.rival(h)
			return h.Lease.Use == unused && h.SpentAt == 0 && (rival == nil || rival.Fee < next.Fee || t.state.RefusedAt == t.Height)
		})
		if free < 0 {
			// A close that is pinned bids ever more, and must not take the coins that other closes need to pay the market.
			need.Further, need.Overbids, need.PassedOver = paysMarket, overbids, t.blocksPassedOver()
			if !paysMarket {
				need.Budget, need.Least = q.limit, max(1, t.leastFee(q, len(coins))-total)
				if t.doubted() > 0 { // It can then drop the coins that it has.
					need.Least = min(need.Least, max(1, t.leastFee(q, 0)))
				}
				if q.claims > 0 { // Allot may add the coins of other closes.
					need.Least = max(1, need.Least-t.Sharers.Coins)
				}
			} else if t.doubted() > 0 || t.canWait(q) { // Any coin may lift it to the true market, or lift its ceiling.
				need.Least = 1
			}
			t.lack(q.id.Lease, need)
			return funds{coins, total, false}
		}
		held := &t.state.Coins[free]
		held.Lease, held.UsedAt, held.Tries = q.id.Lease, t.Height, 0
		coins, total = append(coins, held.Coin), total+held.Coin.Amount
	}
}

// leastFee is the least that is of any use to a transaction, apart from the fees of the coins that it has yet to get.
func (t *pass) leastFee(q quote, coins int) ln.Sat {
	if q.least > 0 {
		return t.FeeRate.Fee(q.weightWith(coins) - q.weight + q.least)
	}
	fee := max(t.marketFee(q, q.weightWith(coins)), q.prepaid) + q.headroom(coins+1)
	if t.state.Pinned {
		fee += q.change
	}
	return fee
}

// need asks for no more coins than the limit can carry at the market's rate.
func (t *pass) need(q quote, next bid, lacks ln.Sat) wallet.Need {
	n := wallet.Need{Amount: lacks, FeeRate: min(next.Rate, next.paid().Rate()), MaxCoins: 1, ForClose: true, Pressing: q.pressing || q.racing}
	n.Part = q.id.Lease.whole().Use == forTimeouts && n.Pressing && t.KeepsReserve && t.awaitsCut() && format.Has(format.TimeoutParts)
	if t.MaySleep {
		n.Recalls = q.id.Lease.Use == forAnchor && q.lastRun
		if q.id.Lease.Use == forSuccesses {
			n.Outbids = &wallet.Rival{Fee: q.value, Weight: q.weightWith(1)}
		}
	}
	if t.doubted() > 0 { // At a liar's rate, a coin could seem worth less than its own fee.
		n.FeeRate = min(n.FeeRate, t.FeeRate)
	}
	for n.MaxCoins < maxCoinsPerNeed && t.marketFee(q, q.weightWith(n.MaxCoins+1)) <= q.limit {
		n.MaxCoins++
	}
	return n
}

// lack notes a shortage. Transactions that share a lease are alternatives, so the smallest comes first.
func (t *pass) lack(p lease, need wallet.Need) {
	i := slices.IndexFunc(t.shortages, func(s shortage) bool { return s.lease == p })
	if i < 0 {
		t.shortages = append(t.shortages, shortage{p, need})
	} else if need.Amount < t.shortages[i].need.Amount {
		t.shortages[i].need = need
	}
}

// ask turns shortages into Needs, unless some are unanswered or the wallet refused in this block.
func (t *pass) ask() {
	if t.state.Asking > 0 || t.state.RefusedAt == t.Height {
		return
	}
	for i, s := range t.shortages[:min(len(t.shortages), maxNeeds)] {
		forAnother := func(h heldCoin) bool { return h.SpentAt == 0 && h.Lease.Use != unused && h.Lease != s.lease }
		s.need.Further = s.need.Further || i > 0 || slices.ContainsFunc(t.state.Coins, forAnother)
		for _, later := range t.shortages[i+1:] {
			if later.need.Pressing {
				s.need.Behind++
			}
		}
		t.result.Needs, t.state.AskedAt = append(t.result.Needs, s.need), t.Height
	}
	if t.state.Asking = len(t.result.Needs); t.state.Asking > 0 && t.Caveats.Unseconded {
		t.askedOnWord = t.FeeRate
	}
}

// denied reports whether the wallet has refused what a lease lacks, or has let a whole block pass without an answer.
func (t *pass) denied(p lease) bool {
	s := &t.state
	return (s.RefusedAt == t.Height || s.walletSilent(t.Height)) &&
		slices.ContainsFunc(t.shortages, func(short shortage) bool { return short.lease == p })
}

// Coins is what the wallet has lent to this close, and no block has spent, less what Allot has promised to another.
func (c *Monitor) Coins() (sum ln.Sat) {
	for _, held := range c.state.Coins {
		if held.SpentAt == 0 && !c.isPromised(held.Coin) {
			sum += held.Coin.Amount
		}
	}
	return sum
}
