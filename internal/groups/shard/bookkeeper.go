package shard

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/shard/service"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/htlcswitch"
)

// transitPatience is how long a shard notes its messages for an export that does not come back for them.
const transitPatience = 30 * time.Second

// bookkeeper is the service that gives an export a snapshot of the shard's balances. See op.LogTransit.
type bookkeeper struct {
	*host
	htlcSwitch *htlcswitch.Switch
	// snapshots holds the calls of GetBooks until the end of the Step, when every change to a channel has been booked.
	snapshots []*group.Call
	// transits holds the calls of GetTransit that wait for messages.
	transits []*group.Call
	// exports has the time of each LogTransit that no GetTransit has followed. While it has any, log is not nil.
	exports []time.Time
	log     []transitLog
}

// transitLog has what each message from one shard carried. end is the number of the next.
type transitLog struct {
	end     uint64
	amounts []htlcswitch.Cargo
}

// maxTransitLog bounds the logs of all links together, in case exports overlap without end.
const maxTransitLog = 1 << 20

func (s *bookkeeper) start(r *service.Registry) {
	if s.feed == nil {
		return
	}
	s.box.Skipped = func(from group.Index) { s.note(from, nil) }
	service.Answer(r, s.logTransit)
	service.OnCall(r, func(_ *op.GetBooks, call *group.Call) { s.snapshots = append(s.snapshots, call) })
	service.OnCall(r, func(_ *op.GetTransit, call *group.Call) { s.transits = append(s.transits, call) })
	r.OnStep(service.Finish, s.answer)
}

// shards counts them up to the last that has slots.
func (s *bookkeeper) shards() int { return int(slices.Max(s.slots.Owners())) }

func (s *bookkeeper) logTransit(*op.LogTransit) *op.Done {
	if s.log == nil {
		s.log = make([]transitLog, s.shards())
		for i := range s.log {
			_, s.log[i].end = s.box.Counts(group.Shard(i))
		}
	}
	s.exports = append(s.exports, s.shared.Now)
	return &op.Done{}
}

// note is shown each message from a shard, before the switch is.
func (s *bookkeeper) note(from group.Index, letter any) {
	if from == group.Control || int(from) > len(s.log) {
		return
	}
	l := &s.log[from-group.Shard(0)]
	l.end++
	l.amounts = append(l.amounts[max(0, len(l.amounts)-maxTransitLog/len(s.log)):], s.htlcSwitch.InTransit(letter, s.incoming))
}

func (s *bookkeeper) incoming(alias ln.ShortID, id uint64) ln.Msat {
	if e := s.table.Loaded(alias); e != nil {
		return channel.AwaitedAmount(e.Channel, id)
	}
	return 0
}

func (s *bookkeeper) answer() (wake time.Time) {
	for _, call := range s.snapshots {
		if !call.Request.(*op.GetBooks).AsStored {
			s.feed.Exported()
		}
		call.Reply(s.snapshot())
	}
	s.snapshots = nil
	s.exports = slices.DeleteFunc(s.exports, func(at time.Time) bool { return s.shared.Now.Sub(at).Abs() >= transitPatience })
	s.transits = slices.DeleteFunc(s.transits, func(call *group.Call) bool {
		transit, complete := s.transit(call.Request.(*op.GetTransit).Gaps)
		if complete {
			call.Reply(transit)
			s.exports = s.exports[min(1, len(s.exports)):]
		}
		return complete
	})
	if len(s.exports) == 0 {
		s.log = nil
		if len(s.transits) > 0 {
			return s.shared.Now
		}
		return wake
	}
	return s.exports[0].Add(transitPatience)
}

// transit reports false while messages that it needs have yet to come.
func (s *bookkeeper) transit(gaps []op.Gap) (t *op.Transit, complete bool) {
	t = new(op.Transit)
	for _, gap := range gaps {
		if group.Shard(gap.To) != s.env.Self() {
			continue
		}
		if len(s.exports) == 0 || gap.From >= len(s.log) {
			return &op.Transit{Unknown: true}, true
		}
		l := &s.log[gap.From]
		first, from, to := l.end-uint64(len(l.amounts)), min(gap.Sent, gap.Received), max(gap.Sent, gap.Received)
		if _, received := s.box.Counts(group.Shard(gap.From)); from < first || received != l.end { // an override renumbers a link
			return &op.Transit{Unknown: true}, true
		}
		if to > l.end {
			return nil, false
		}
		for _, cargo := range l.amounts[from-first : to-first] {
			if gap.Sent < gap.Received {
				cargo.Worth = -cargo.Worth
			}
			t.Amount += cargo.Worth
			if cargo.Counted {
				t.Clearings.Add(op.Clearing{Since: cargo.Era, Amount: cargo.Worth})
			}
		}
	}
	return t, true
}

func (s *bookkeeper) snapshot() *op.ShardBooks {
	books := &op.ShardBooks{
		At: s.feed.Horizon(), Height: s.blocks.Height(), Forwards: s.feed.Forwards(), Others: s.pager.evicted.Totals().Local, Unbooked: s.htlcSwitch.Unbooked(),
		Sent: make([]uint64, s.shards()), Received: make([]uint64, s.shards()), Clearings: s.feed.Clearings(),
	}
	for i := range books.Sent {
		books.Sent[i], books.Received[i] = s.box.Counts(group.Shard(i))
	}
	for e := range s.table.All() {
		switch balance, posted := channel.PostedBalance(e.Channel); {
		case posted:
			books.Others += balance
		case e.Listed():
			books.Channels = append(books.Channels, *e.Books())
		}
	}
	return books
}
