package channels

import (
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/protocol/channel"
)

const (
	// followUpAfter is long enough for a peer to have read all that a connection began with, and to have answered.
	followUpAfter = 3 * time.Second
	// maxInsisted is how many channels one follow-up names. The rest have theirs on a later connection.
	maxInsisted = 64
)

// followUp is the second look at a connection on which a lost channel has been asked to close.
type followUp struct {
	peer   *Peer
	conn   *channel.Conn
	due    time.Time
	insist []ln.ChannelID
}

func (s *lostChannels) followUp(r *Peer) *followUp {
	if r.followUp == nil || r.followUp.conn != r.Conn() {
		r.followUp = &followUp{peer: r, conn: r.Conn(), due: s.Shared.Now.Add(followUpAfter)}
		s.followUps = append(s.followUps, r.followUp)
	}
	return r.followUp
}

// insist repeats our error a little later. Core Lightning ends a channel's process over our old numbers, and
// drops the error that came with them.
func (s *lostChannels) insist(r *Peer, id ln.ChannelID) {
	if r.Conn().Init.Has(lnwire.Settlements) {
		return
	}
	if f := s.followUp(r); len(f.insist) < maxInsisted {
		f.insist = append(f.insist, id)
	}
}

// tickFollowUps returns when the next is due.
func (s *lostChannels) tickFollowUps() (wake time.Time) {
	for ; len(s.followUps) > 0; s.followUps = s.followUps[1:] {
		f := s.followUps[0]
		if left := f.due.Sub(s.Shared.Now); left > 0 && left <= followUpAfter {
			return f.due
		}
		s.followUps[0] = nil
		if r := f.peer; r.Conn() == f.conn {
			r.followUp = nil
			for _, id := range f.insist {
				r.Refuse(id, "this channel's state is lost: please close it")
			}
			s.Flush(r)
			s.countOpen(r, r.disowned)
		}
	}
	return wake
}
