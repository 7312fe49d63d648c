package shard

import (
	"cmp"
	"slices"

	"harborlane.example/spliced/internal/channel"
	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/meter"
	"harborlane.example/spliced/internal/op"
)

// call answers a request from outside the groups.
func (s *shard) call(call *group.Call) {
	if call = s.refusals.Admit(call, s.begun); call == nil || s.htlcSwitch.Call(call) || s.list(call) {
		return
	}
	switch r := call.Request.(type) {
	case *op.Connect:
		if err := s.checkDialled(r); err != nil {
			call.Reply(err)
			return
		}
		s.connect(r, call)
	case *op.Disconnect:
		s.disconnect(r.Peer)
		call.Reply(&op.Done{})
	case *op.SetForeground:
		s.setForeground(r.Foreground)
		call.Reply(&op.Done{})
	case *op.EndHolds:
		s.endHolds()
		call.Reply(&op.Done{})
	case *op.OrderChannel:
		s.inquire(r, call)
	case *op.ListPeers:
		call.Reply(s.listPeers())
	case *op.ListChannels:
		call.Reply(s.listChannels(r))
	case *op.ListSplices:
		call.Reply(s.listSplices(r))
	case *meter.Read:
		call.Reply(s.meter.Read(r, s.env.Now()))
	case *op.Close:
		s.onChannel(call, r.Channel, func(e *entry) (any, *op.Error) {
			switch promised := e.PromisedFor(); {
			case r.Force:
				e.ForceClose()
			case promised > 0 && !e.Closing.Wanted:
				return nil, op.Errorf(op.Conflict, "the peer has bought this channel, and was promised it for %d more blocks", promised)
			default:
				e.Close()
			}
			return e.View(), nil
		})
	case *op.ReadCommitments:
		s.onChannel(call, r.Channel, func(e *entry) (any, *op.Error) { return e.Commitments(), nil })
	case *op.RequestSplice:
		// A repeat is answered even if the channel has closed since: not_found would say that nothing was spliced.
		if done := channel.FinishedSplice(s.env, r.Channel, r.Key); done != nil {
			call.Reply(done)
			return
		}
		s.onChannel(call, r.Channel, func(e *entry) (any, *op.Error) { return e.RequestSplice(e.Sized(r)) })
	case *op.QuoteSplice:
		s.onChannel(call, r.Request.Channel, func(e *entry) (any, *op.Error) {
			if r.Admit && s.begun(&r.Request) {
				return nil, op.Errorf(op.Conflict, "the splice has been asked for already")
			} else if r.Admit {
				return e.Admit(e.Sized(&r.Request))
			}
			return e.Quote(e.Sized(&r.Request))
		})
	case *op.CancelSplice:
		// A repeat gets the same answer, whatever has become of the channel.
		if done := channel.FinishedSplice(s.env, r.Channel, r.Key); done != nil && done.Status == op.SpliceCancelled {
			call.Reply(done)
			return
		}
		s.onChannel(call, r.Channel, func(e *entry) (any, *op.Error) { return e.CancelSplice(r.Key) })
	case *op.BumpSplice:
		s.onChannel(call, r.Channel, func(e *entry) (any, *op.Error) {
			done, err := e.Bump(r.FeeRate, r.FeeLimit)
			if done || err != nil {
				return e.View(), err
			}
			e.bumps = append(e.bumps, call)
			return nil, nil
		})
	default:
		call.Reply(op.Errorf(op.Unsupported, "%T is not a request for a shard", r))
	}
}

// A node dials so many peers that have no channel for a lesser token, and each shard at least minIdleDialled. Each is stored, and dialled for ever.
const maxIdleDialled, minIdleDialled = 2048, 64

func (s *shard) checkDialled(c *op.Connect) *op.Error {
	if r := s.peers[c.Peer]; !c.Scoped || r != nil && (len(r.addrs) > 0 || len(r.channels) > 0) {
		return nil
	}
	idle := 0
	for _, r := range s.peers {
		if len(r.addrs) > 0 && len(r.channels) == 0 {
			idle++
		}
	}
	if idle >= max(minIdleDialled, maxIdleDialled/s.Shards) {
		return op.Errorf(op.Rejected, "this peer's shard dials %d peers that have no channel; open theirs, or have the admin disconnect some", idle)
	}
	return nil
}

// begun is for the ledger of refusals.
func (s *shard) begun(request any) bool {
	r, ok := request.(*op.RequestSplice)
	if !ok {
		return s.htlcSwitch.Begun(request)
	}
	e := s.table.Use(r.Channel)
	return e != nil && e.Request != nil && e.Request.Key == r.Key || channel.FinishedSplice(s.env, r.Channel, r.Key) != nil
}

// setForeground is not stored, since an app that restarts may be in the background.
func (s *shard) setForeground(foreground bool) {
	s.shared.Stays = foreground || s.Coordinator
	for _, e := range s.table.Active() {
		if e.HasHTLCs() {
			s.table.Touch(e)
		}
	}
}

// onChannel replies with what do returns, unless that is nothing because the answer comes later.
func (s *shard) onChannel(call *group.Call, alias ln.ShortID, do func(*entry) (any, *op.Error)) {
	e := s.table.Use(alias)
	if e == nil || !e.Stored() || e.Closed() || e.Recovers() {
		call.Reply(&op.Error{Code: op.NotFound, Field: "channel", Message: "there is no such channel, or it is closed"})
	} else if answer, err := do(e); err != nil {
		call.Reply(err)
	} else if answer != nil {
		call.Reply(answer)
	}
}

func (s *shard) listChannels(r *op.ListChannels) *op.Channels {
	match := func(alias ln.ShortID, id ln.ChannelID, peer ln.NodeID) bool {
		return alias > r.After && cmp.Or(r.Alias, alias) == alias && cmp.Or(r.ID, id) == id && cmp.Or(r.Peer, peer) == peer
	}
	var list []op.Channel
	for e := range s.table.From(max(r.After, r.Alias)) {
		if r.Limit > 0 && len(list) == r.Limit || r.Alias != 0 && e.Alias != r.Alias {
			break
		}
		if e.Listed() && match(e.Alias, e.ID, e.Peer) && (!r.Requesting || e.PeerRequest != nil && e.Status() == op.ChannelOpen) {
			list = append(list, *e.View())
		}
	}
	if !r.Live && !r.Requesting && (r.Alias == 0 || len(list) == 0) {
		live := len(list)
		for v := range channel.Closed(s.env, max(r.After, r.Alias)) {
			if r.Limit > 0 && len(list)-live == r.Limit || r.Alias != 0 && v.Alias != r.Alias {
				break
			}
			if match(v.Alias, v.ID, v.Peer) {
				list = append(list, *v)
			}
		}
	}
	slices.SortFunc(list, func(a, b op.Channel) int { return cmp.Compare(a.Alias, b.Alias) })
	if r.Limit > 0 {
		list = list[:min(len(list), r.Limit)]
	}
	return &op.Channels{Channels: list}
}

func (s *shard) listSplices(r *op.ListSplices) *op.Splices {
	list := &op.Splices{}
	for _, v := range channel.FinishedSplices(s.env, r.Channel) {
		list.Splices = append(list.Splices, *v)
	}
	for _, e := range s.table.Active() {
		if e.Request != nil && cmp.Or(r.Channel, e.Alias) == e.Alias {
			list.Splices = append(list.Splices, *e.Splice())
		}
	}
	return list
}
