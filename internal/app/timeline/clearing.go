package timeline

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/ledger"
)

// clearing sets the ledger's corrections against each other, so that a payment is in the history once.
//
// A payment or an invoice has one row, which never changes. Postings say what was owed, lost or regained of it afterwards, and the
// splice or opening that makes that good names no hash. The history shows it as it stands now. What is left of the corrections
// belongs to the close that caused them.
type clearing struct {
	claims     []*claim
	deliveries []delivery
	// gifts are the openings by which a peer has given us a balance.
	gifts []*Entry
	// unplaced is what is left where there is no close.
	unplaced map[ln.Hash]ln.Msat
}

// claim is what the postings for one hash come to, beyond what its payment or receipt shows.
type claim struct {
	hash    ln.Hash
	channel ln.ShortID
	change  ln.Msat
	// arrival is the posting by which a push was to bring it.
	arrival *ledger.Entry
}

// delivery is what a row has brought for payments that were booked before, and no claim has taken yet.
type delivery struct {
	row  *ledger.Entry
	left ln.Msat
}

func (c *clearing) claimOn(hash ln.Hash, channel ln.ShortID) *claim {
	i := slices.IndexFunc(c.claims, func(k *claim) bool { return k.hash == hash })
	if i < 0 {
		i, c.claims = len(c.claims), append(c.claims, &claim{hash: hash, channel: channel})
	}
	return c.claims[i]
}

func (m *matcher) post(row *ledger.Entry) {
	k := m.claimOn(row.Hash, row.Channel)
	if k.change += row.Change(); m.closeOf(row.Channel) != nil {
		k.channel = row.Channel
	}
	if row.Kind == ledger.Arrival {
		k.arrival = row
	}
}

// deliver takes a row's delivery, and returns the rest of it.
func (c *clearing) deliver(row *ledger.Entry) ledger.Sums {
	if row.Delivered > 0 {
		c.deliveries = append(c.deliveries, delivery{row, row.Delivered})
	}
	return row.And(row.Delivered, ledger.Channels, ledger.Others)
}

func (m *matcher) clear(amended []op.Amendment) {
	for _, a := range amended {
		m.claimOn(a.Hash, a.Channel).change -= a.Change
	}
	// An arrival is paid once its invoice is, and a loss only if something is left over. Equal amounts are matched first.
	for _, pass := range []struct{ arrival, exact bool }{{true, true}, {false, true}, {true, false}, {false, false}} {
		for _, k := range m.claims {
			if (k.arrival != nil) == pass.arrival {
				m.pay(k, pass.exact)
			}
		}
	}
	m.unplaced = map[ln.Hash]ln.Msat{}
	for _, k := range m.claims {
		if m.payFromGifts(k); k.change == 0 {
			continue
		}
		if e := m.closeOf(k.channel); e != nil {
			e.book(ledger.Move(k.change, ledger.Others, ledger.Channels))
		} else {
			m.unplaced[k.hash] = k.change
		}
	}
	for _, d := range m.deliveries {
		if d.left > 0 {
			m.keep(d)
		}
	}
}

func (c *clearing) pay(k *claim, exact bool) {
	for i := 0; i < len(c.deliveries) && k.change < 0; i++ {
		if d := &c.deliveries[i]; !exact || d.left == -k.change {
			paid := min(d.left, -k.change)
			d.left, k.change = d.left-paid, k.change+paid
		}
	}
}

// payFromGifts is for a push that came by a channel of format 8, which does not say what it repays.
func (c *clearing) payFromGifts(k *claim) {
	for _, e := range c.gifts {
		if k.arrival != nil && k.change < 0 && e.Peer == k.arrival.Peer && !e.At.Before(k.arrival.At) && e.Amount >= -k.change {
			e.book(ledger.Move(k.change, ledger.Others, ledger.Channels))
			e.Amount, k.change = e.Amount+k.change, 0
		}
	}
}

// keep lists what has come for no payment that the books know to be lacking, as after a restore.
func (m *matcher) keep(d delivery) {
	e := m.byID[identify(Open, d.row.Channel).ID]
	if d.row.Kind == ledger.Splice {
		e = m.ofSplice(Receipt, d.row)
	}
	if e.Status == Succeeded { // Its invoices learn of a new channel only when that is final.
		e.Amount += d.left
		e.book(ledger.Move(d.left, ledger.Others, ledger.Channels))
	}
}
