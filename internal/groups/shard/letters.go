package shard

import (
	"fmt"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/channel/splicing"
	"harborlane.example/spliced/internal/protocol/htlcswitch"
	"harborlane.example/spliced/internal/protocol/letters"
)

// letter handles mail from the control group and from other shards.
func (s *shard) letter(from group.Index, body any) {
	if from != group.Control {
		s.bookkeeper.note(from, body)
		if htlcswitch.IsLetter(body) {
			s.htlcSwitch.Receive(from, body)
		} else {
			s.services.Event(body)
		}
		return
	}
	switch m := body.(letters.ToShard).(type) {
	case *letters.Propose:
		s.propose(m)
	case *letters.Fund:
		// A proposal that is gone has been reported, by itself or by a new leader.
		if e := s.table.Use(m.Channel); e != nil {
			e.Opening.Fund(m.At)
		}
	case *letters.Abandon:
		if r := s.pager.peer(m.Peer); r != nil {
			for _, e := range r.channels {
				if e.Opener && e.Opening.Ticket == m.Ticket && !e.Gone() {
					s.table.Touch(e)
					e.Opening.LoseFunding(m.Reason)
				}
			}
		}
	case *letters.ChannelOpened:
		if !s.repayments.repaid(m) {
			s.seller.ChannelOpened(m)
		}
	case *letters.FundsChecked:
		s.seller.FundsChecked(m)
	case *letters.Granted:
		if e := s.table.Use(m.Channel); e != nil {
			e.Granted(&m.Grant)
		}
	case *letters.CoinSpent:
		if e := s.table.Use(m.Channel); e != nil {
			e.CoinSpent(m.Coin, m.Height)
		}
	case *letters.ReserveCoins:
		reserveCoins{&s.host}.keep(m)
	case *letters.RecallCoins:
		if e := s.table.Use(m.Channel); e != nil {
			channel.RecallCoins(e.Channel)
		}
	case *letters.CloseFound:
		if e := s.table.Use(m.Channel); e != nil {
			e.CloseFound(m.TxID)
		}
	case *letters.LeaseGrant:
		s.strangers.leases[m.Class].Granted(risk.Grant(*m))
	case *letters.LeaseRecall:
		s.strangers.leases[m.Class].Recalled(risk.Recall(*m))
	case *letters.NodeAnnounced:
		publicChannels{&s.host}.nodeAnnounced(m)
	case *letters.ProvedStale:
		s.recovery.Obey(m)
	case *letters.SwapIn:
		s.swapIns.offered(m)
	case *letters.Lapse:
		s.tell(m)
	case *letters.Muster:
		s.waitlist.muster(m)
	case *letters.Forewarn:
		s.waitlist.forewarn(m)
	case *letters.Order:
		s.obey(m)
	}
}

// errHalted refuses a new channel.
var errHalted = op.Errorf(op.Unavailable, "the node opens no channels just now")

func (s *shard) propose(m *letters.Propose) {
	failure := op.Errorf(op.PeerOffline, "peer %v is not connected", m.Channel.Peer)
	if r := s.peers[m.Channel.Peer]; s.trust.Halted {
		failure = errHalted
	} else if r != nil && r.conn != nil {
		c, err := channel.Propose(&s.shared, r.conn, s.newAlias(m.Channel.Peer), m.Ticket, m.Channel,
			s.repayments.partsOwed(m.Channel.Repays), s.seller.FirstPayment(m.Channel.Peer))
		if err == nil {
			s.adopt(c)
			proposals{&s.host}.note()
			return
		}
		failure = op.Errorf(op.Invalid, "%v", err)
	}
	s.tell(&letters.Opening{Ticket: m.Ticket, Failure: failure})
}

func (s *shard) obey(o *letters.Order) {
	if o.Step == letters.Echo {
		s.tell(&letters.Report{Step: o.Step, Roll: o.Roll, Channel: o.Channels[0]})
		return
	}
	if o.Step == letters.Draft {
		tx, err := chain.DecodeTx(o.Tx)
		if err != nil {
			panic(fmt.Errorf("the coordinator's draft: %w", err))
		}
		s.shared.Txs.Watch(tx)
	}
	for _, alias := range o.Channels {
		if e := s.table.Use(alias); e != nil {
			e.Splicer.Obey(o)
		} else if o.Step <= letters.Ask {
			s.tell(splicing.Refusal(o, alias, "it is closed"))
		}
	}
}
