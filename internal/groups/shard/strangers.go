package shard

import (
	"time"

	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/groups/letters"
	"harborlane.example/spliced/internal/groups/shard/service"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/risk"
)

func init() { keyspace.Declare(keyspace.StrangerLease, keyspace.Bytes("a flag")) }

// strangers is the service that keeps a shard within its lease of the limit on strangers. See risk.Strangers.
type strangers struct {
	*host
	lease *risk.Lease
	// borrowed says that the shard has ever sent a report. It is stored.
	borrowed bool
	// waiting has the channels whose payments wait for a larger lease.
	waiting []ln.ShortID
	// orderWaits says that a first payment does, before its channel is opened.
	orderWaits   bool
	reviewOrders func()
}

// start follows the loading of the channels. Only a node that forwards has the limit.
func (s *strangers) start(r *service.Registry) {
	limited := s.forwards()
	s.borrowed = s.env.Get([]byte(keyspace.StrangerLease)) != nil
	s.lease = risk.NewLease(s.Strangers.Most(), s.borrowed, limited && s.env.Overrides() > 0)
	if !limited {
		return
	}
	s.shared.Strangers = s
	r.OnStep(service.Finish, s.endStep)
	for _, e := range s.table.Active() {
		e.CountStake()
	}
}

// Account implements channel.Strangers.
func (s *strangers) Account(peer ln.NodeID) *risk.Account {
	r := s.peers[peer]
	if r == nil { // for the View of an evicted channel, which has nothing at stake
		return s.lease.NewAccount()
	}
	if r.trusted || s.Named.Has(peer) {
		return nil
	}
	if r.account == nil {
		r.account = s.lease.NewAccount()
	}
	return r.account
}

// Await implements channel.Strangers.
func (s *strangers) Await(alias ln.ShortID) {
	if n := len(s.waiting); n == 0 || s.waiting[n-1] != alias {
		s.waiting = append(s.waiting, alias)
	}
}

// retry comes before the Step's channels are advanced, and its parked payments released.
func (s *strangers) retry() {
	if !s.lease.Retry(s.shared.Now) {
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
	report, due := s.lease.EndStep(s.shared.Now, s.box.Backlog(group.Control) == 0, s.env.Rand())
	if due && !s.borrowed {
		s.borrowed = true
		s.env.Put([]byte(keyspace.StrangerLease), []byte{1})
	}
	if due {
		s.tell(new(letters.LeaseReport(report)))
	}
	return s.lease.Due()
}
