package wallet

import (
	"maps"
	"slices"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
)

// MemberCoins is the most coins that a member may bring to a settlement.
const MemberCoins = 8

// Earmark keeps an amount for owner, who will Reserve it later, or with zero ends that. It ties up no
// coin: other spends may take any, as long as their change leaves enough.
func (w *Wallet) Earmark(owner string, amount ln.Sat) {
	if amount > 0 { // the end of an earlier request may come after the next one's promise
		delete(w.state.Promises, owner)
	}
	if amount == 0 {
		delete(w.state.Earmarks, owner)
	} else if w.state.Earmarks == nil {
		w.state.Earmarks = map[string]ln.Sat{owner: amount}
	} else {
		w.state.Earmarks[owner] = amount
	}
	w.saveState()
}

// Lift leaves some earmarks out of a Build that spends their money, until restore. Nothing else may come between the two.
func (w *Wallet) Lift(owners []string) (restore func()) {
	lifted := map[string]ln.Sat{}
	for _, owner := range owners {
		if w.Earmarked(owner) {
			lifted[owner] = w.state.Earmarks[owner]
			delete(w.state.Earmarks, owner)
		}
	}
	return func() {
		if len(lifted) > 0 {
			maps.Copy(w.state.Earmarks, lifted)
			w.saveState()
		}
	}
}

// promise stands in for an earmark, from when its request is admitted until its channel has stored that and written.
// No clock ends it, since the earmark may be on its way. At Until the channel's shard is asked.
type promise struct {
	Amount  ln.Sat     `cbor:"1,keyasint"`
	Until   time.Time  `cbor:"2,keyasint"`
	Channel ln.ShortID `cbor:"3,keyasint,omitzero"`

	asked bool
}

// Promise keeps an amount for owner until its Earmark, or until the promise has Lapsed.
func (w *Wallet) Promise(owner string, channel ln.ShortID, amount ln.Sat) {
	if w.state.Promises == nil {
		w.state.Promises = map[string]promise{}
	}
	// Of two calls for one channel, either may be the one that it takes.
	amount = max(amount, w.state.Promises[owner].Amount)
	w.state.Promises[owner] = promise{Amount: amount, Until: w.env.Now().Add(op.PromiseFor), Channel: channel}
	w.saveState()
}

// Overdue shows each promise whose time is up, once under each leader, and returns when the next will be.
func (w *Wallet) Overdue(ask func(owner string, channel ln.ShortID, until time.Time)) (wake time.Time) {
	for _, owner := range slices.Sorted(maps.Keys(w.state.Promises)) {
		p := w.state.Promises[owner]
		switch left := p.Until.Sub(w.env.Now()); {
		case p.asked:
		case left > 0 && left <= 2*op.PromiseFor: // the last leader's clock may have been far ahead
			wake = group.Sooner(wake, p.Until)
		default:
			p.asked = true
			w.state.Promises[owner] = p
			ask(owner, p.Channel, p.Until)
		}
	}
	return wake
}

// Lapsed ends an Overdue promise for which no earmark will come, unless it has been made anew.
func (w *Wallet) Lapsed(owner string, until time.Time) {
	if p, ok := w.state.Promises[owner]; ok && p.Until.Equal(until) {
		delete(w.state.Promises, owner)
		w.saveState()
	}
}

// Retract ends a promise that is no longer wanted, unless a larger one has taken its place.
func (w *Wallet) Retract(owner string, amount ln.Sat) {
	if p, ok := w.state.Promises[owner]; ok && p.Amount <= amount {
		w.Lapsed(owner, p.Until)
	}
}

// promisedBesides leaves out what the same owners have earmarked, which is counted as that.
func (w *Wallet) promisedBesides(owner string) (sum ln.Sat) {
	for other, p := range w.state.Promises {
		if other != owner {
			sum += max(0, p.Amount-w.state.Earmarks[other])
		}
	}
	return sum
}

func errPromised() *op.Error {
	return op.Errorf(op.Busy, "a splice-in that is being accepted needs the same coins; try again in a moment")
}

// beingBuilt returns the inputs and the change of the transactions that others than owner have yet to send.
func (w *Wallet) beingBuilt(owner string) (inputs map[wire.OutPoint]bool, change []*coin) {
	inputs = map[wire.OutPoint]bool{}
	for _, p := range w.building {
		if p.owner == owner {
			continue
		}
		for _, c := range p.Own.Coins {
			inputs[c.OutPoint] = true
		}
		for n, out := range p.tx.TxOut {
			if w.scripts[string(out.PkScript)] != nil {
				change = append(change, &coin{Coin: w.OwnCoin(wire.OutPoint{Hash: p.id, Index: uint32(n)}, out)})
			}
		}
	}
	return inputs, change
}

// prospects returns the coins that are free or may become so, and how much of them is earmarked for
// others than owner. What others are building counts as sent.
func (w *Wallet) prospects(owner string) (coins []*coin, earmarked ln.Sat) {
	listed := map[wire.OutPoint]bool{}
	leaving, coins := w.beingBuilt(owner)
	for _, row := range w.View().Coins {
		listed[row.OutPoint] = true
		if row.ReservedBy == anchorOwner || leaving[row.OutPoint] {
			continue
		}
		c := w.coins[row.OutPoint]
		if c == nil {
			c = &coin{Coin: Coin{OutPoint: row.OutPoint, Amount: row.Amount}}
		}
		coins = append(coins, c)
	}
	// An owner whose coins have left has had its money.
	served := map[string]bool{owner: true}
	for _, c := range w.coins {
		served[c.Owner] = served[c.Owner] || !listed[c.OutPoint]
	}
	for other, amount := range w.state.Earmarks {
		if !served[other] {
			earmarked += amount
		}
	}
	return coins, earmarked
}

// Foresee returns the coins that Reserve would give owner now or, failing that, once those that are
// shallow, unconfirmed or reserved have become free. It sets none aside.
func (w *Wallet) Foresee(owner string, n Need) ([]Coin, *op.Error) {
	chosen, err := w.pick(n)
	promised, reserve := w.promisedBesides(owner), w.owedToReserve(n)
	if err == nil && len(w.state.Earmarks) == 0 && promised+reserve == 0 {
		return plain(chosen), nil
	}
	coins, earmarked := w.prospects(owner)
	total := Sum(plain(coins))
	if err != nil {
		if chosen, err = w.pickFrom(coins, n); err != nil {
			return nil, err
		}
	}
	switch spare, cost := total-earmarked, n.Amount+n.FeeRate.Fee(bolt3.KeyInputWeight*ln.Weight(len(chosen))); {
	case spare < cost && earmarked > 0:
		return nil, op.Errorf(op.InsufficientFunds, "need %d sat, and the wallet has %d sat besides the %d sat kept for queued splices or owed to peers",
			n.Amount, max(0, spare), earmarked)
	case spare-reserve < cost && reserve > 0:
		return nil, w.errReserve(cost, spare-reserve)
	case spare-reserve-promised < cost && promised > 0:
		return nil, errPromised()
	}
	return plain(chosen), nil
}

// unkept is the most that Foresee lets a withdrawal take, with its fee.
func (w *Wallet) unkept() ln.Sat {
	coins, earmarked := w.prospects(withdrawalOwner)
	return max(0, Sum(plain(coins))-earmarked-w.promisedBesides(withdrawalOwner)-max(0, w.owedToReserve(Need{})))
}

// ForBumps returns the most that a bump may add to a fee and leave what is earmarked. It is MaxMoney if nothing is.
func (w *Wallet) ForBumps() (spare, earmarked ln.Sat) {
	if len(w.state.Earmarks) == 0 {
		return ln.MaxMoney, 0
	}
	coins, earmarked := w.prospects("")
	if earmarked == 0 {
		return ln.MaxMoney, 0
	}
	return max(0, Sum(plain(coins))-earmarked), earmarked
}

// Earmarked reports whether the wallet keeps any money for owner.
func (w *Wallet) Earmarked(owner string) bool { return w.state.Earmarks[owner] > 0 }

// CheckSpare refuses a need that would take money which is kept for others than owner, or for closes.
func (w *Wallet) CheckSpare(owner string, n Need) *op.Error {
	if len(w.state.Earmarks)+len(w.state.Promises) == 0 && w.owedToReserve(n) == 0 {
		return nil
	}
	_, err := w.Foresee(owner, n)
	return err
}

// MayPass reports whether a refusal of Reserve's could end with no new money: a reorg may have undone a coin for a while.
func (w *Wallet) MayPass(owner string, n Need) bool {
	_, err := w.Foresee(owner, n)
	return err == nil || err.Code.Retryable() ||
		len(w.coinsWhere(func(c *coin) bool { return c.Height == 0 && w.state.Height <= c.RestsUntil+keepDepth })) > 0
}

// checkEarmarks refuses a spend that leaves the queued splices enough money, but in more coins than they may bring.
func (w *Wallet) checkEarmarks(owner string, chosen []*coin, n Need) *op.Error {
	if len(w.state.Earmarks) == 0 {
		return nil
	}
	coins, earmarked := w.prospects(owner)
	fund := func(coins []*coin) bool {
		_, err := w.pickFrom(coins, Need{Amount: earmarked, MaxCoins: MemberCoins * len(w.state.Earmarks)})
		return err == nil
	}
	left := slices.DeleteFunc(slices.Clone(coins), func(c *coin) bool {
		return slices.ContainsFunc(chosen, func(spent *coin) bool { return spent.OutPoint == c.OutPoint })
	})
	change := Sum(plain(chosen)) - n.Amount - n.FeeRate.Fee(changeWeight+bolt3.KeyInputWeight*ln.Weight(len(chosen)))
	if earmarked > 0 && fund(coins) && !fund(append(left, &coin{Coin: Coin{Amount: change}})) {
		return op.Errorf(op.InsufficientFunds, "the coins that would be left are too small to give the %d sat kept for queued splices", earmarked)
	}
	return nil
}

// checkSweep refuses to take every free coin while a splice-in has yet to be given its own, or a final splice-out awaits its lock.
func (w *Wallet) checkSweep() *op.Error {
	if len(w.coinsWhere(func(c *coin) bool { return c.ripe(w.state.Height) && w.awaitsLock(c) })) > 0 {
		return op.ErrUnlocked
	}
	var waiting ln.Sat
	for owner, amount := range w.state.Earmarks {
		if len(w.coinsWhere(func(c *coin) bool { return c.Owner == owner })) == 0 {
			waiting += amount
		}
	}
	if waiting > 0 {
		return op.Errorf(op.InsufficientFunds, "%d sat are kept for queued splices or owed to peers; cancel the splices, or name an amount", waiting)
	}
	if w.promisedBesides(withdrawalOwner) > 0 {
		return errPromised()
	}
	return nil
}
