package shard

import (
	"time"

	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/op"
)

// A chain server that has lost its own peers looks like a chain with no new block. So while no block comes,
// a node asks some of its peers where they are. It chooses whom to ask, among those that have money in a
// channel, so a peer gains no weight by talking or by making up node ids.
const (
	// A hub asks more often than its peers, of whom there are thousands.
	hubAsksEvery  = 4 * time.Second
	peerAsksEvery = 20 * time.Second
	// surveySize is about how many peers a node asks each time, over all its shards.
	surveySize = 32
	// surveyReach bounds the channels that a shard looks through for them.
	surveyReach = 1024
)

// survey is a shard's latest question to its peers.
type survey struct {
	// tip is where the chain was when the shard last asked or saw it move, at that time.
	tip int32
	at  time.Time
	// open holds the peers that have yet to answer.
	open map[*remote]bool
}

// askHeights returns when to do so next.
func (s *shard) askHeights() (wake time.Time) {
	if !s.AskHeights || len(s.channels) == 0 {
		return wake
	}
	now, every := s.shared.Now, peerAsksEvery
	if s.Coordinator {
		every = hubAsksEvery
	}
	if s.survey.tip != s.shared.Tip {
		s.survey.tip, s.survey.at = s.shared.Tip, now
	}
	if now.Sub(s.survey.at).Abs() >= every {
		s.survey.at, s.survey.open = now, map[*remote]bool{}
		s.askSome()
	}
	return s.survey.at.Add(every)
}

func (s *shard) askSome() {
	size, first := max(2, surveySize/s.Shards), int(s.env.Rand().Uint64()%uint64(len(s.channels)))
	for i := 0; i < min(len(s.channels), surveyReach) && len(s.survey.open) < size; i++ {
		e := s.channels[(first+i)%len(s.channels)]
		if r := e.remote; e.Online() && e.Status() == op.ChannelOpen && !s.survey.open[r] && r.conn.Init.Has(lnwire.Settlements) {
			s.survey.open[r] = true
			// Until it answers it counts against those who do, or a few could speak for many that cannot.
			s.Chain.Lookout().Hearsay(s.shared.Now, r.id, 0)
			r.conn.Out = append(r.conn.Out, &lnwire.AskHeight{})
			s.flush(r)
		}
	}
}

// tellHeight answers only with what the shard has read, so that nodes cannot talk each other into blocks
// that do not exist.
func (s *shard) tellHeight(r *remote) {
	r.conn.Out = append(r.conn.Out, &lnwire.Height{Height: uint32(s.shared.Height)})
}

func (s *shard) heardHeight(r *remote, m *lnwire.Height) {
	if s.survey.open[r] {
		delete(s.survey.open, r)
		s.Chain.Lookout().Hearsay(s.shared.Now, r.id, int32(m.Height))
	}
}
