package shipping

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/network/peer"
)

// hubPatience is how long a change waits for a restored node's hub, which is dialled only after the vault has answered.
const hubPatience = 15 * time.Second

var errAwaitsHub = op.Errorf(op.Unavailable,
	"the wallet has been restored, and begins nothing until its hub has confirmed its channels; if the hub is gone, say so with `spliced recover`")

// door decides which events reach a group's App.
type door struct {
	links   []peer.Link
	waiting []waitingCall
	// open has the changes that the App has yet to answer.
	open []*group.Call
	// listing says that the shard has yet to say whether its restored channels are online.
	listing bool
}

type waitingCall struct {
	*group.Call
	since time.Time
}

// admit returns the events for the App, and when a call that waits will be refused. It needs the Shipper's lock.
func (g *gate) admit(events []any) (admitted []any, wake time.Time) {
	s, waited := g.shipper, g.waiting
	g.waiting = nil
	take := func(c waitingCall) {
		call, until := g.admitCall(c)
		if wake = group.Sooner(wake, until); call != nil {
			admitted = append(admitted, call)
		}
	}
	for _, c := range waited {
		take(c)
	}
	for _, event := range events {
		switch e := event.(type) {
		case poke:
			continue
		case *group.Call:
			g.noteCall(e.Request)
			take(waitingCall{e, g.Now()})
			continue
		case *peer.Up:
			if !s.admitsLinks() {
				g.Env.After(e.Dropped)
				continue
			}
			g.links, s.active = append(g.links, e.Link), true
		case *peer.Down:
			s.checking = s.checking || slices.Contains(g.links, e.Link)
			g.links = slices.DeleteFunc(g.links, func(l peer.Link) bool { return l == e.Link })
		}
		admitted = append(admitted, event)
	}
	if s.state >= Detached { // The hub then holds new payments unsigned, where they have no deadline.
		g.dropLinks()
	}
	if g.Self() == shard && !s.hubHeard && !g.listing && s.state == Attached {
		admitted, g.listing = append(admitted, &group.Call{Request: &op.ListChannels{Live: true}, Reply: g.listed}), true
	}
	return admitted, wake
}

func (g *gate) dropLinks() {
	for _, link := range g.links {
		g.Env.After(link.Close)
	}
	g.links = nil
}

func (g *gate) noteCall(request any) {
	s := g.shipper
	r, sets := op.Unscoped(request).(*op.SetForeground)
	if sets {
		s.foreground = r.Foreground
	}
	s.active = s.active || opens(request)
	if s.state == Detached && !reads(request) { // A user is waiting, and may try again.
		s.retryAt = group.Sooner(s.retryAt, g.Now().Add(minRetry))
		s.poke(shard)
	}
}

// listed runs in the App's Step. An open channel is online only once its peer has agreed with its state.
func (g *gate) listed(answer any) {
	g.listing = false
	list, ok := answer.(*op.Channels)
	if ok && !slices.ContainsFunc(list.Channels, func(c op.Channel) bool { return c.Status == op.ChannelOpen && !c.Online }) {
		g.shipper.change(g.shipper.hearHub)
	}
}

// admitCall returns the call to pass on, or nil if it has been refused or waits.
func (g *gate) admitCall(c waitingCall) (_ *group.Call, until time.Time) {
	s := g.shipper
	keyed, isKeyed := c.Request.(*op.Keyed)
	frees := op.EffectOf(c.Request) == op.Frees
	var refusal *op.Error
	switch {
	case reads(c.Request) || binds(c.Request):
	case s.state == Superseded: // No retry can help here.
		refusal = op.Errorf(op.Conflict, "%s", s.describeTrouble())
	case s.atQuota && frees:
		s.afresh = true
		s.poke(shard)
	case s.state >= Detached:
		refusal = op.Errorf(op.Unavailable, "%s", s.describeTrouble())
	case s.state == Connecting:
		g.waiting = append(g.waiting, c)
		return nil, until
	case s.acked.full && addsHistory(c.Request):
		refusal = ErrFull
	case s.hubHeard || op.EffectOf(c.Request) != op.Spends:
	case g.Now().Before(c.since.Add(hubPatience)):
		g.waiting = append(g.waiting, c)
		return nil, c.since.Add(hubPatience)
	default:
		refusal = errAwaitsHub
	}
	request := c.Request
	switch {
	case refusal == nil:
	case isKeyed: // Only the group knows whether the key is at work already.
		refused := *keyed
		refused.Refusal, request = refusal, &refused
	default:
		c.Reply(refusal)
		return nil, until
	}
	if !reads(request) {
		g.open = append(g.open, c.Call)
	}
	return &group.Call{Request: request, Reply: func(answer any) {
		if !reads(request) && !g.close(c.Call) {
			return
		}
		if r, ok := answer.(*op.Refused); ok && r.Error == refusal {
			c.Reply(answer)
			return
		}
		g.pruned = g.pruned || frees
		e := classifyAnswer(request, answer)
		e.call, e.answer, e.repeat = c.Call, answer, refusal != nil
		g.emitted = append(g.emitted, e)
	}}, until
}

var errUnacknowledged = op.Errorf(op.NoAnswer, "the vault is out of reach, and may lack this request's outcome; repeat the call once it answers")

// answerWithoutVault is for a repeat, which would otherwise wait out the outage behind records that are not its own.
func (g *gate) answerWithoutVault(e *effect) any {
	if e.class == binding && g.journal.promised > g.journal.acked.Seq {
		return errUnacknowledged
	}
	return e.answer
}

// binds reports whether a request only readies a key. The keyed call that follows it has the last word.
func binds(request any) bool {
	switch request.(type) {
	case *op.BindKey, *op.ClaimKey:
		return true
	}
	return false
}

// endCalls is for a superseded device. A payment that is under way will end on the other.
func (d *door) endCalls() {
	for _, c := range d.open {
		c.Reply(errMoved)
	}
	d.open = nil
}

// close reports whether a call was still open.
func (d *door) close(c *group.Call) bool {
	i := slices.Index(d.open, c)
	if i >= 0 {
		d.open = slices.Delete(d.open, i, i+1)
	}
	return i >= 0
}
