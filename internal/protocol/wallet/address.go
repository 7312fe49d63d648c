package wallet

import (
	"bytes"

	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
)

// gapLimit is how far past the last used address BIP 44 wallets look, this one included.
const gapLimit = 20

// branch counts the receiving or the change addresses. Each count is one past the highest index.
type branch struct {
	Issued uint32 `cbor:"1,keyasint"`
	// Seen counts those that a block has paid, and Used those for which that is final.
	Seen uint32 `cbor:"2,keyasint"`
	Used uint32 `cbor:"3,keyasint"`
	// Repeats counts the addresses handed out a second time.
	Repeats uint32 `cbor:"4,keyasint"`
	// LostFrom is set from a restore until the addresses of the lost state have been skipped. It is what Issued was then.
	LostFrom *uint32 `cbor:"5,keyasint,omitzero"`

	derived []*address
}

// TowerPayout is the path of the address that a watchtower pays. Every wallet watches it from its first start, and none
// gives it out, since the tower could then look up the wallet's transactions and channels.
var TowerPayout = Path{Change: true, Index: gapLimit - 1}

type address struct {
	path   Path
	key    curve.Point
	script []byte
}

func (w *Wallet) branch(change bool) *branch {
	if change {
		return &w.state.Change
	}
	return &w.state.Receive
}

// The Gap of a hub and of any other node. A node that is restored may have been a hub.
const (
	HubGap   = 10_000
	PhoneGap = 1000
)

func (w *Wallet) gap() uint32 { return max(gapLimit, w.Gap) }

// reach is how far the wallet looks for deposits. A backup may be of a node that was restored from its seed, and so had a hub's gap.
func (w *Wallet) reach() uint32 {
	if w.History.Rollbacks > 0 && w.Gap == PhoneGap && !chain.IsLight(w.source) {
		return HubGap
	}
	return w.gap()
}

// LostRecords says that an earlier self may have given out addresses, and sent transactions, of which there is no record.
func (w *Wallet) LostRecords() {
	w.state.Receive.LostFrom = new(w.state.Receive.Issued)
	w.state.Searching = chain.IsLight(w.source)
	w.saveState()
	w.SeekLostSpends()
}

// pastLostAddresses leaves the lost state half of the addresses that the seed would still find, since an unpaid
// one shows nowhere. A node from the seed has a hub's gap only for as long as it is configured as restored.
func (w *Wallet) pastLostAddresses() uint32 {
	b, gap := &w.state.Receive, w.gap()
	if chain.IsLight(w.source) { // Its seed may have been a full phone's, and every restore looks as far.
		gap = PhoneGap
	} else if w.FromSeed || w.MayBeCopy {
		gap = min(gap, PhoneGap)
	}
	return (max(*b.LostFrom, b.Seen) + b.Used + gap) / 2
}

func (w *Wallet) address(r *op.NewAddress) (*op.Address, *op.Error) {
	if b := &w.state.Receive; r.Current && b.LostFrom == nil {
		w.lookAhead()
		for next := b.Issued; next > max(b.Seen, w.state.SkippedTo); next-- {
			if w.state.SwapIns.has(next-1) == r.SwapIn {
				return &op.Address{Script: bytes.Clone(b.derived[next-1].script)}, nil
			}
		}
	}
	return w.newAddress(r.SwapIn)
}

// newAddress never gives two callers one address, nor goes further than the seed alone would find.
func (w *Wallet) newAddress(swapIn bool) (*op.Address, *op.Error) {
	b := &w.state.Receive
	index := max(b.Issued, b.Seen)
	if b.LostFrom != nil {
		index = max(index, w.pastLostAddresses())
	}
	end := b.Used + w.gap()
	if chain.IsLight(w.source) {
		if b.LostFrom != nil && index > b.Issued && index < b.Used+PhoneGap {
			w.state.LostUpTo, w.state.SkippedTo = max(w.state.LostUpTo, b.Issued, LightGap), index
		}
		end = max(end, min(w.state.SkippedTo+w.gap(), b.Used+PhoneGap))
	}
	if index >= end {
		return nil, op.Errorf(op.Rejected, "none of the last %d addresses has been paid, and a restore from the seed would look no further; "+
			"pay any amount to the newest, and ask again once that has 3 confirmations", w.gap())
	}
	b.Issued = index + 1
	if b.LostFrom != nil && w.Stale() == "" { // or unread blocks may show that the lost state had got further
		b.LostFrom = nil
	}
	if swapIn {
		w.state.SwapIns = w.state.SwapIns.with(index)
	}
	return &op.Address{Script: w.issue(b, index)}, nil
}

// latestAddresses returns the scripts of the last PhoneGap addresses that were given out.
func (w *Wallet) latestAddresses() (scripts [][]byte) {
	w.lookAhead()
	b := &w.state.Receive
	for _, a := range b.derived[b.Issued-min(b.Issued, PhoneGap) : b.Issued] {
		scripts = append(scripts, a.script)
	}
	return scripts
}

// NewScript returns a script for the wallet's own use. It never goes further than the seed
// alone would find, so with 20 handed out and none of them finally paid, it repeats them in turn.
func (w *Wallet) NewScript(change bool) []byte {
	b := w.branch(change)
	index := max(b.Issued, b.Seen)
	if index < b.Used+gapLimit {
		b.Issued = index + 1
	} else {
		index = b.Used + b.Repeats%gapLimit
		b.Repeats++
	}
	if (Path{change, index}) == TowerPayout {
		return w.NewScript(change)
	}
	return w.issue(b, index)
}

func (w *Wallet) issue(b *branch, index uint32) []byte {
	w.saveState()
	w.lookAhead()
	return bytes.Clone(b.derived[index].script)
}

// lookAhead derives the addresses that should be watched and are not yet, and returns them.
func (w *Wallet) lookAhead() []*address {
	var added []*address
	for _, change := range []bool{false, true} {
		b := w.branch(change)
		end := max(b.Seen+gapLimit, b.Issued)
		if w.wide && !change {
			end = max(end, b.Seen+w.reach())
		}
		added = append(added, w.derive(change, end)...)
	}
	return added
}

// derive extends a branch to end addresses, and returns the new ones.
func (w *Wallet) derive(change bool, end uint32) (added []*address) {
	b := w.branch(change)
	for index := uint32(len(b.derived)); index < end; index++ {
		a := &address{path: Path{change, index}}
		w.env.Curve().Public(w.ring.Wallet(change, index), &a.key)
		b.derived, added = append(b.derived, a), append(added, a)
	}
	if len(added) > 0 {
		w.env.Curve().Wait()
	}
	for _, a := range added {
		a.script = bolt3.KeyOutput(a.key)
		w.scripts[string(a.script)] = a
	}
	return added
}
