package shard

import (
	"iter"
	"time"

	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/groups/shard/service"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/protocol/letters"
)

func init() {
	keyspace.Declare(keyspace.StrangerLease, keyspace.Bytes("a flag"))
	keyspace.Declare(keyspace.PayeeLease, keyspace.Bytes("a flag"))
	keyspace.Declare(keyspace.CloseFeeLease, keyspace.Bytes("a flag"))
	keyspace.Declare(keyspace.NamedFeeLease, keyspace.Bytes("a flag"))
}

var borrowedKeys = [risk.Classes][]byte{
	risk.Plain: []byte(keyspace.StrangerLease), risk.Windowed: []byte(keyspace.PayeeLease), risk.CloseFees: []byte(keyspace.CloseFeeLease),
	risk.NamedFees: []byte(keyspace.NamedFeeLease),
}

// strangers is the service that keeps a shard within its leases of the limits on strangers. See risk.Strangers.
type strangers struct {
	*host
	leases [risk.Classes]*risk.Lease
	// unlimited takes the amounts of named peers' plain HTLCs, which are bounded only by the fees of their closes.
	unlimited *risk.Account
	// borrowed says that the shard has ever sent a report. It is stored.
	borrowed [risk.Classes]bool
	// waiting has the channels whose payments wait for a larger lease.
	waiting []ln.ShortID
	// orderWaits says that a first payment does, before its channel is opened.
	orderWaits   bool
	reviewOrders func()
}

// start follows the loading of the channels. Only a node that forwards has the limit.
func (s *strangers) start(r *service.Registry) {
	limited := s.forwards()
	for class := range risk.Class(risk.Classes) {
		s.borrowed[class] = s.env.Get(borrowedKeys[class]) != nil
		s.leases[class] = risk.NewLease(s.Strangers.Most(class), s.borrowed[class], limited && s.applies(class) && s.env.Overrides() > 0)
	}
	if !limited {
		return
	}
	s.shared.Strangers, s.unlimited = s, risk.NewUnlimitedAccount()
	r.OnStep(service.Finish, s.endStep)
	for _, e := range s.table.Active() {
		e.CountStake()
	}
}

// applies reports whether the node has a limit. One with no reserve promises no fees from its wallet.
func (s *strangers) applies(class risk.Class) bool {
	switch class {
	case risk.CloseFees:
		return s.Coordinator && s.KeepsReserve
	case risk.NamedFees:
		return s.applies(risk.CloseFees) && format.Has(format.NamedCloseFees) && !s.Strangers.NoNamedFees
	}
	return true
}

// Account implements channel.Strangers.
func (s *strangers) Account(peer ln.NodeID, class risk.Class) *risk.Account {
	if !s.applies(class) {
		return nil
	}
	r := s.peers[peer]
	if r == nil { // for the View of an evicted channel, which has nothing at stake
		return s.leases[class].NewAccount()
	}
	switch {
	case !s.Named.Has(peer):
	case class == risk.Windowed || !s.applies(risk.NamedFees):
		return nil
	case class == risk.Plain:
		return s.unlimited
	default:
		class = risk.NamedFees
	}
	if r.accounts[class] == nil {
		r.accounts[class] = s.leases[class].NewAccount()
	}
	return r.accounts[class]
}

// firstPayment yields what a plain forward will count in each of a peer's accounts, once its channel is opened.
func (s *strangers) firstPayment(peer ln.NodeID, amount ln.Msat) iter.Seq2[*risk.Account, ln.Msat] {
	return func(yield func(*risk.Account, ln.Msat) bool) {
		if plain := s.Account(peer, risk.Plain); plain == nil || !yield(plain, amount) {
			return
		}
		if fees := s.Account(peer, risk.CloseFees); fees != nil {
			yield(fees, risk.Claims{}.With(amount, false).Fees(s.shared.Market()).Msat())
		}
	}
}

// judgeFirstPayment keeps a channel from being funded for a payment that it would then refuse.
func (s *strangers) judgeFirstPayment(peer ln.NodeID, amount ln.Msat) (verdict risk.Verdict) {
	for account, stake := range s.firstPayment(peer, amount) {
		verdict = max(verdict, account.Judge(stake))
	}
	s.orderWaits = s.orderWaits || verdict == risk.Wait
	return verdict
}

// reserveFirstPayment counts such a payment until free is called. free is nil for a peer that is outside the limits.
func (s *strangers) reserveFirstPayment(peer ln.NodeID, amount ln.Msat) (free func()) {
	var frees []func()
	for account, stake := range s.firstPayment(peer, amount) {
		frees = append(frees, account.Reserve(stake))
	}
	if frees == nil {
		return nil
	}
	return func() {
		for _, f := range frees {
			f()
		}
	}
}

func (s *strangers) stakes() (plain, windowed ln.Msat) {
	return s.leases[risk.Plain].Used(), s.leases[risk.Windowed].Used()
}

// Await implements channel.Strangers.
func (s *strangers) Await(alias ln.ShortID) {
	if n := len(s.waiting); n == 0 || s.waiting[n-1] != alias {
		s.waiting = append(s.waiting, alias)
	}
}

// retry comes before the Step's channels are advanced, and its parked payments released.
func (s *strangers) retry() {
	news := false
	for _, lease := range s.leases {
		news = lease.Retry(s.shared.Now) || news
	}
	if !news {
		return
	}
	for _, alias := range s.waiting {
		s.table.Use(alias)
	}
	if s.orderWaits {
		s.reviewOrders()
	}
	s.waiting, s.orderWaits = nil, false
}

// endStep follows the saving of the channels.
func (s *strangers) endStep() (wake time.Time) {
	heard := s.box.Backlog(group.Control) == 0
	for class, lease := range s.leases {
		report, due := lease.EndStep(s.shared.Now, heard, s.env.Rand())
		if due && !s.borrowed[class] {
			s.borrowed[class] = true
			s.env.Put(borrowedKeys[class], []byte{1})
		}
		if due {
			report.Class, report.Slots = risk.Class(class), s.slots.Mine().Len()
			s.tell(new(letters.LeaseReport(report)))
		}
		wake = group.Sooner(wake, lease.Due())
	}
	return wake
}
