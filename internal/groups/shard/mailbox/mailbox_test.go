package mailbox_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/shard/mailbox"
)

const hold = 20 * time.Second

// shard has all its peers on one connection, or all asleep.
type shard struct {
	*mailbox.Mailbox
	now         time.Time
	conn        any
	sent, wakes int
	dropped     []op.Code
}

func newShard() *shard {
	s := &shard{now: time.Unix(1e9, 0)}
	s.Mailbox = mailbox.New(s, hold)
	return s
}

func (s *shard) Reach(ln.NodeID) (any, bool)    { return s.conn, s.conn == nil }
func (s *shard) Send(ln.NodeID, lnwire.Message) { s.sent++ }
func (s *shard) Wake(*op.Wake)                  { s.wakes++ }

func (s *shard) post(peer int, answered bool) *op.Error {
	return s.Post(ln.NodeID{byte(peer), byte(peer >> 8)}, &mailbox.Entry{
		Message: func() lnwire.Message { return nil }, Answered: answered,
		Dropped: func(why *op.Error) { s.dropped = append(s.dropped, why.Code) },
	}, s.now)
}

func (s *shard) pass(d time.Duration) {
	s.now = s.now.Add(d)
	s.Tick(s.now)
}

func TestOnlyAnEntryThatWantsAnAnswerIsSentOnEachConnection(t *testing.T) {
	s := newShard()
	require.Nil(t, s.post(1, true))
	require.Nil(t, s.post(1, false))
	require.Equal(t, 1, s.wakes)
	for conn, want := range []int{2, 3} {
		s.conn = conn
		s.pass(time.Second)
		s.pass(time.Second)
		require.Equal(t, want, s.sent)
	}
	s.pass(hold)
	require.Equal(t, []op.Code{op.PeerOffline}, s.dropped)
	require.Zero(t, s.Due())
}

func TestAFullMailboxRefusesUntilItsEntriesExpire(t *testing.T) {
	s := newShard()
	for peer := range mailbox.MaxEntries / mailbox.MaxPerPeer {
		for range mailbox.MaxPerPeer {
			require.Nil(t, s.post(peer, false))
		}
		require.Equal(t, op.Busy, s.post(peer, false).Code)
	}
	require.Equal(t, op.Busy, s.post(60_000, false).Code)
	s.pass(hold)
	require.Len(t, s.dropped, mailbox.MaxEntries)
	require.Nil(t, s.post(60_000, false))
}
