package shard

import (
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/meter"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/channel/splicing"
)

// call answers a request from outside the groups.
func (s *shard) call(call *group.Call) {
	if wrong := op.Misdirected(call.Request, s.slots); wrong != nil {
		call.Reply(wrong)
		return
	}
	halt := s.trust.Check(call.Request, s.begun)
	if s.trust.Halted {
		s.htlcSwitch.Payments.DoubtKey(call.Request)
	}
	if halt != nil {
		call.Reply(halt)
		return
	}
	if s.mayHaveSpliced(call.Request) {
		call.Reply(op.ErrChannelForgotten)
		return
	}
	if s.contact.holds(call) {
		return
	}
	s.htlcSwitch.Payments.DoubtRefusal(call.Request)
	if call = s.refusals.Admit(call, s.begun); call == nil || s.htlcSwitch.Call(call) || s.services.Call(call) || s.feed.Call(call) {
		return
	}
	switch r := call.Request.(type) {
	case *op.SetForeground:
		s.setForeground(r.Foreground)
		call.Reply(&op.Done{})
	case *op.EndHolds:
		s.endHolds()
		call.Reply(&op.Done{})
	case *meter.Read:
		call.Reply(s.meter.Read(r, s.env.Now()))
	case *op.ReadTimeline:
		call.Reply(s.timeline(r))
	case *op.Close:
		s.onChannel(call, r.Channel, func(e *entry) (any, *op.Error) {
			arriving := s.buyer.AwaitedIn(e.Alias) + e.Splicer.UnsignedPushes().Msat()
			switch promised := e.Opening.PromisedFor(); {
			case r.Force:
				err := e.ForceClose(r.AcceptRisk)
				return e.View(), err
			case promised > 0 && !e.Closing.Wanted:
				return nil, op.Errorf(op.Conflict, "the peer has bought this channel or holds the payment that buys it, and was promised it for %d more blocks", promised)
			case arriving > 0 && !e.Closing.Wanted: // The hub would pay each by a new channel.
				return nil, op.Errorf(op.Unavailable, "payments of %d msat wait to be spliced into this channel; close it once they are paid", arriving)
			default:
				if err := e.CloseTo(r.Script); err != nil {
					return nil, err
				}
				s.waker.wakeFor(e, op.Wake{Reason: op.WakeClose})
			}
			return e.View(), nil
		})
	case *op.ReadCommitments:
		s.onChannel(call, r.Channel, func(e *entry) (any, *op.Error) { return e.Commitments(), nil })
	case *op.RequestSplice:
		// A repeat is answered even if the channel has closed since: not_found would say that nothing was spliced.
		if done := splicing.FinishedSplice(s.env, r.Channel, r.Key); done != nil {
			call.Reply(done)
			return
		}
		s.onChannel(call, r.Channel, func(e *entry) (any, *op.Error) { return e.Splicer.RequestSplice(e.Splicer.Sized(r)) })
	case *op.QuoteSplice:
		s.onChannel(call, r.Request.Channel, func(e *entry) (any, *op.Error) {
			if r.Admit && s.begun(&r.Request) {
				return nil, op.Errorf(op.Conflict, "the splice has been asked for already")
			} else if r.Admit {
				return e.Splicer.Admit(e.Splicer.Sized(&r.Request))
			}
			return e.Splicer.Quote(e.Splicer.Sized(&r.Request))
		})
	case *op.CancelSplice:
		// A repeat gets the same answer, whatever has become of the channel.
		if done := splicing.FinishedSplice(s.env, r.Channel, r.Key); done != nil && done.Status == op.SpliceCancelled {
			call.Reply(done)
			return
		}
		s.onChannel(call, r.Channel, func(e *entry) (any, *op.Error) { return e.Splicer.CancelSplice(r.Key) })
	case *op.BumpSplice:
		s.onChannel(call, r.Channel, func(e *entry) (any, *op.Error) {
			done, err := e.Splicer.Bump(r.FeeRate, r.FeeLimit)
			if done || err != nil {
				return e.View(), err
			}
			e.bumps = append(e.bumps, call)
			return nil, nil
		})
	default:
		call.Reply(errUnsupported(r))
	}
}

// mayHaveSpliced reports whether a request is a splice that only a lost state could have a record of. Its channel is gone or stale, and
// a refusal would say that nothing was spliced.
func (s *shard) mayHaveSpliced(request any) bool {
	if keyed, ok := request.(*op.Keyed); ok {
		request = keyed.Request
	}
	r, ok := request.(*op.RequestSplice)
	if !ok || s.begun(r) {
		return false
	}
	if e := s.table.Use(r.Channel); answersCalls(e) {
		return e.Splicer.Forgetful()
	}
	return s.htlcSwitch.Restore.Forgetful()
}

func answersCalls(e *entry) bool { return e != nil && e.Stored() && !e.Closed() && !e.Recovers() }

// begun is for the ledger of refusals.
func (s *shard) begun(request any) bool {
	r, ok := request.(*op.RequestSplice)
	if !ok {
		return s.htlcSwitch.Begun(request)
	}
	e := s.table.Use(r.Channel)
	return e != nil && e.Splicer.Has(r.Key) || splicing.FinishedSplice(s.env, r.Channel, r.Key) != nil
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
	if !answersCalls(e) {
		call.Reply(errNoSuchChannel())
	} else if answer, err := do(e); err != nil {
		call.Reply(err)
	} else if answer != nil {
		call.Reply(answer)
	}
}

func errNoSuchChannel() *op.Error {
	return &op.Error{Code: op.NotFound, Field: "channel", Message: "there is no such channel, or it is closed"}
}

func errUnsupported(request any) *op.Error {
	return op.Errorf(op.Unsupported, "%T is not a request for a shard", request)
}

// endHolds refuses all that waits, and has no more held or forwarded.
func (s *shard) endHolds() {
	s.stopping = true
	s.parking.close()
	s.seller.Close()
	s.mailbox.Drop(func(ln.NodeID) bool { return true }, errMailboxMoved)
	for _, e := range s.table.Active() {
		if e.AbandonArrivals() {
			s.table.Touch(e)
		}
	}
}
