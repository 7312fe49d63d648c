package risk

import "harborlane.example/spliced/internal/base/ln"

// Account is what one stranger has at stake, on all its channels.
type Account struct {
	lease    *Lease
	stake    ln.Msat
	released bool
}

// NewAccount returns an empty Account that draws on the lease.
func (l *Lease) NewAccount() *Account { return &Account{lease: l} }

// NewUnlimitedAccount returns one that draws on no Pool, and in which everything fits.
func NewUnlimitedAccount() *Account {
	return &Account{lease: &Lease{limit: ln.MaxMoney.Msat(), held: ln.MaxMoney.Msat()}}
}

// Cap is the most that the peer may have at stake. It is half of the limit, so that one slow payee cannot stop the others.
func (a *Account) Cap() ln.Msat { return a.lease.limit / 2 }

// Most is what it may yet add.
func (a *Account) Most() ln.Msat { return max(0, a.Cap()-a.stake) }

// Room is what it can add without a Grant.
func (a *Account) Room() ln.Msat { return min(a.Most(), a.lease.roomFor(a.stake)) }

// Judge decides whether it may add an amount now. If only the lease is too small, the next Report asks for more.
func (a *Account) Judge(amount ln.Msat) Verdict {
	if amount > a.Most() {
		return Full
	}
	return a.lease.judge(a.stake, amount)
}

// Count adds to what is at stake, or takes from it. A new payment needs the verdict Fits first.
func (a *Account) Count(change ln.Msat) {
	a.stake += change
	a.lease.used += change
}

// Reserve counts an amount until the function that it returns is called.
func (a *Account) Reserve(amount ln.Msat) (free func()) {
	a.Count(amount)
	return func() {
		if !a.released {
			a.Count(-amount)
		}
	}
}

// Release ends an Account, if there is one, whose peer has moved to another shard. Its part of the lease goes with it.
func (a *Account) Release() {
	if a == nil {
		return
	}
	l := a.lease
	l.held -= min(a.stake, l.held)
	a.Count(-a.stake)
	a.released = true
	if l.asking() { // A Grant that is on its way would give that part back.
		l.request, l.stalled, l.owed, l.news = Report{}, false, true, true
	}
}
