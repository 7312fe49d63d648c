package shard

import (
	"fmt"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/channel"
	"harborlane.example/spliced/internal/control"
	"harborlane.example/spliced/internal/group"
	"harborlane.example/spliced/internal/op"
	"harborlane.example/spliced/internal/settlement"
)

// letter handles mail from the control group and from other shards.
func (s *shard) letter(from group.Index, body any) {
	switch m := body.(type) {
	case *control.Propose:
		s.propose(m)
	case *control.Fund:
		// A proposal that is gone has reported that, unless a new leader lost it. The open then times out.
		if e := s.use(m.Channel); e != nil {
			e.Fund(m.At)
		}
	case *control.Abandon:
		if r := s.peers[m.Peer]; r != nil {
			for _, e := range r.channels {
				if e.Opener && e.Opening.Ticket == m.Ticket && !e.Gone() {
					s.touch(e)
					e.Abandon(m.Reason)
				}
			}
		}
	case *control.Granted:
		if e := s.use(m.Channel); e != nil {
			e.Granted(&m.Grant)
		}
	case *settlement.Muster:
		s.muster(m)
	case *settlement.Forewarn:
		for _, e := range s.channels {
			// Connected ones too: any may have been suspended.
			if e.Waiting() && e.WorthWaking() {
				s.wake(e, op.Wake{Reason: op.WakeSettlement, Until: s.shared.Now.Add(m.Wait)})
			}
		}
	case *settlement.Order:
		s.obey(m)
	default:
		s.router.Letter(from, body)
	}
}

func (s *shard) propose(m *control.Propose) {
	failure := op.Errorf(op.PeerOffline, "peer %v is not connected", m.Channel.Peer)
	if r := s.peers[m.Channel.Peer]; r != nil && r.conn != nil {
		c, err := channel.Propose(&s.shared, r.conn, s.newAlias(), m.Ticket, m.Channel)
		if err == nil {
			s.adopt(c)
			return
		}
		failure = op.Errorf(op.Invalid, "%v", err)
	}
	s.box.Send(group.Control, &control.Opening{Ticket: m.Ticket, Failure: failure})
}

func (s *shard) muster(m *settlement.Muster) {
	answer := &settlement.Mustered{ID: m.ID}
	for _, e := range s.channels {
		if e.Waiting() && (e.Online() || m.Sleepers && e.WorthWaitingFor()) {
			answer.Channels = append(answer.Channels, settlement.Waiter{Channel: e.Alias, Peer: e.Peer, Asleep: !e.Online()})
		}
	}
	s.box.Send(group.Control, answer)
}

func (s *shard) obey(o *settlement.Order) {
	if o.Step == settlement.Draft {
		tx, err := chain.DecodeTx(o.Tx)
		if err != nil {
			panic(fmt.Errorf("the coordinator's draft: %w", err))
		}
		s.shared.Ledger.Watch(tx)
	}
	for _, alias := range o.Channels {
		if e := s.use(alias); e != nil {
			e.Obey(o)
		} else if o.Step <= settlement.Ask {
			s.box.Send(group.Control, channel.Refusal(o, alias, "it is closed"))
		}
	}
}
