package shard

import (
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/channel"
	"harborlane.example/spliced/internal/control"
	"harborlane.example/spliced/internal/group"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
	"harborlane.example/spliced/internal/router"
	"harborlane.example/spliced/internal/settlement"
)

// reconnectTime is how long a shard's peers may take to find its new leader.
const reconnectTime = 10 * time.Second

// inputsChecked is the event that answers a channel's CheckInputs.
type inputsChecked struct {
	channel ln.ShortID
	id      chainhash.Hash
	outputs []chain.Output
}

// collect acts on what the channels have raised, in the Step that stores its cause.
func (s *shard) collect(channels []*entry) {
	var committed []router.Incoming
	for _, e := range channels {
		for _, event := range e.Events() {
			if in, ok := event.(*router.Incoming); ok {
				in.Refuse = in.Refuse || !s.admits(e.remote)
				committed = append(committed, *in)
			} else {
				s.act(e, event)
			}
		}
	}
	if len(committed) > 0 {
		s.router.Committed(committed)
	}
}

func (s *shard) act(e *entry, event any) {
	opening := control.Opening{Ticket: e.Opening.Ticket, Channel: e.Alias}
	switch ev := event.(type) {
	case *channel.Ended:
		s.router.Resolved(ev.Origin, ev.Outcome)
	case *router.Reversal:
		s.router.Reverse(ev)
	case *op.Pause:
		s.meter.Paused(ev.Settlement, e.Alias, ev.End.Sub(ev.Start))
		s.observe(ev)
	case *op.Splice, *op.Resized:
		s.report(ev)
	case *op.Wake:
		s.wake(e, *ev)
	case *op.Loss:
		s.feed.File(ev)
	case *settlement.Report:
		ev.Failover = ev.Offline && s.shared.Now.Before(s.started.Add(reconnectTime))
		s.box.Send(group.Control, ev)
	case *channel.NeedCoins:
		s.box.Send(group.Control, &control.NeedCoins{Channel: e.Alias, Need: *ev})
	case *channel.ReleaseCoins:
		s.box.Send(group.Control, &control.ReleaseCoins{Channel: e.Alias, Claims: ev.Claims, Height: s.shared.Height})
	case *channel.Earmark:
		s.box.Send(group.Control, &control.Earmark{Channel: e.Alias, Amount: ev.Amount})
	case *channel.Publish:
		s.box.Send(group.Control, &control.Publish{Tx: ev.Tx, Funding: ev.Funding})
	case *channel.Accepted:
		opening.Output = &ev.Output
		s.box.Send(group.Control, new(opening))
	case *channel.FundingSigned:
		s.box.Send(group.Control, new(opening))
	case *channel.OpenFailed:
		opening.Failure = ev.Err
		s.box.Send(group.Control, new(opening))
	case *channel.CheckInputs:
		env, alias := s.env, e.Alias
		s.Chain.Outputs(ev.Inputs, func(outputs []chain.Output) { env.Post(&inputsChecked{channel: alias, id: ev.TxID, outputs: outputs}) })
	case *channel.CameBack:
		s.env.Fence() // as for a new link
	case *channel.Placed:
		s.router.Name(ev.ShortID, e.Alias)
	case *channel.Bumped:
		var answer any = ev.Err
		if ev.Err == nil {
			answer = e.View()
		}
		for _, call := range e.bumps {
			call.Reply(answer)
		}
		e.bumps = nil
	default:
		s.actOnClose(e, event)
	}
}

// links is the shard as the router sees it.
type links shard

// Height implements router.Channels.
func (l *links) Height() int32 { return l.follower.Tip() }

// Blind implements router.Channels.
func (l *links) Blind() string { return l.follower.Blind() }

// Resolve implements router.Channels.
func (l *links) Resolve(alias ln.ShortID, id uint64, o router.Outcome) {
	if e := (*shard)(l).use(alias); e != nil {
		e.Resolve(id, o)
	}
}

var errNoChannel = op.Errorf(op.NotFound, "there is no such channel")

// choices lists the channels that an Offer may use.
func (l *links) choices(channel ln.ShortID, peer ln.NodeID) []*entry {
	if e := l.byAlias[channel]; e != nil && (peer == ln.NodeID{} || peer == e.Peer) {
		return []*entry{e}
	}
	if r := l.peers[peer]; r != nil && channel == 0 {
		return r.channels
	}
	return nil
}

// Offer implements router.Channels. Of several refusals, it reports one that is worth retrying.
func (l *links) Offer(o router.Offer) (refusal *op.Error) {
	choices := l.choices(o.Channel, o.Peer)
	if len(choices) == 0 {
		return errNoChannel
	}
	if e := (*shard)(l).doubted(choices, o); e != nil {
		return (*shard)(l).awaitAnswer(e, o)
	}
	for _, e := range choices {
		err := e.Offer(o)
		if err == nil {
			(*shard)(l).touch(e)
			return nil
		}
		if refusal == nil || err.Code.Retryable() {
			refusal = err
		}
	}
	if refusal.Code == op.PeerOffline && (*shard)(l).hold(choices[0], o) {
		return nil
	}
	return refusal
}
