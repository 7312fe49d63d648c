package shard

import (
	"maps"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/shard/service"
)

// A chain server that has lost its own peers looks like a chain with no new block. So a node asks some of
// its peers where they are. It chooses whom to ask, among those that have money in a channel, so a peer gains
// no weight by talking or by making up node ids.
const (
	// surveySize is about how many peers a node asks each time, over all its shards.
	surveySize = 32
	// surveyReach bounds the channels that a shard looks through for them.
	surveyReach = 1024
)

// rhythm is the time between questions: in doubt, which is while no block comes, and otherwise.
type rhythm struct{ inDoubt, otherwise time.Duration }

// A hub asks more often than its peers, of whom there are thousands.
var (
	hubRhythm  = rhythm{4 * time.Second, 12 * time.Second}
	peerRhythm = rhythm{20 * time.Second, 10 * time.Minute}
	// A light phone pays for its bytes. So it asks once in each run, and more often only while it is told that it is behind.
	lightRhythm = rhythm{10 * time.Minute, 10 * time.Minute}
)

// survey is the service that asks peers for their block height.
type survey struct {
	*host
	asked time.Time
	// moved is when the shard first saw this tip.
	tip   int32
	moved time.Time
	// heard is the highest answer to the last questions, and met when a peer was last there to be asked.
	heard int32
	met   time.Time
	// open holds the peers that have yet to answer.
	open map[*remote]bool
	// resting has the time of each recent question to a metered peer.
	resting map[ln.NodeID]time.Time
}

func (s *survey) start(r *service.Registry) {
	s.resting = map[ln.NodeID]time.Time{}
	service.OnMessage(r, func(from ln.NodeID, _ *lnwire.AskHeight) { s.tellHeight(s.peers[from]) })
	r.OnStep(service.Prepare, s.askHeights)
}

// askHeights returns when to do so next.
func (s *survey) askHeights() (wake time.Time) {
	if !s.AskHeights || s.table.Len() == 0 {
		return wake
	}
	now, every := s.shared.Now, peerRhythm
	if s.Coordinator {
		every = hubRhythm
	} else if s.light() && s.heard-s.shared.Tip < chain.FinalDepth {
		every = lightRhythm
	}
	if s.tip != s.shared.Tip {
		s.tip, s.moved = s.shared.Tip, now
	}
	if s.asked.IsZero() || s.asked.After(now) {
		s.asked = now
	}
	due := s.asked.Add(every.inDoubt)
	if s.moved.After(s.asked) && s.blocks.ChainUnsynced() == "" {
		due = group.Sooner(s.moved.Add(every.inDoubt), s.asked.Add(every.otherwise))
	}
	if first := s.light() && !s.met.After(s.blocks.Awake()); now.Before(due) && !first {
		return due
	}
	s.asked, s.open = now, map[*remote]bool{}
	s.askSome()
	if len(s.open) > 0 {
		s.heard, s.met = 0, now
	}
	return now.Add(every.inDoubt)
}

func (s *survey) askSome() {
	maps.DeleteFunc(s.resting, func(_ ln.NodeID, at time.Time) bool { return s.shared.Now.Sub(at).Abs() >= lightRhythm.otherwise })
	size := s.slots.Share(surveySize)
	for e := range s.table.Sample(s.env.Rand().Uint64(), surveyReach) {
		if len(s.open) >= max(2, size) {
			return
		}
		if r := e.remote; e.Online() && e.Status() == op.ChannelOpen && !s.open[r] && r.conn.Init.Has(lnwire.Settlements) {
			s.open[r] = true
			// Until it answers it counts against those who do, or a few could speak for many that cannot.
			s.Chain.Lookout().Hearsay(s.shared.Now, r.id, 0)
			s.askUnlessResting(r)
		}
	}
}

// askUnlessResting spares the light phones of a small hub, which would be in every sample. One that is spared counts as silent.
func (s *survey) askUnlessResting(r *remote) {
	if _, resting := s.resting[r.id]; resting {
		return
	}
	if r.conn.Init.Has(lnwire.Metered) {
		s.resting[r.id] = s.shared.Now
	}
	r.recovery.AskHeight()
	s.flush(r)
}

// tellHeight answers only with what the shard has read, so that nodes cannot talk each other into blocks
// that do not exist.
func (s *survey) tellHeight(r *remote) {
	lookout := s.Chain.Lookout()
	r.conn.Out = append(r.conn.Out, &lnwire.Height{Height: uint32(s.shared.Height), Headers: lookout.Evidence(), Seal: lookout.Seal()})
}

func (s *survey) heardHeight(r *remote, m *lnwire.Height) {
	if s.open[r] {
		delete(s.open, r)
		s.heard = max(s.heard, int32(m.Height))
		s.Chain.Lookout().Hearsay(s.shared.Now, r.id, int32(m.Height))
		s.Chain.Lookout().Shown(s.shared.Now, int32(m.Height), m.Headers)
		s.Chain.Lookout().ShownSeal(s.shared.Now, m.Seal)
	}
}
