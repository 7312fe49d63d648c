package blockcursor_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/groupkit/blockcursor"
)

// disk is as much of an Env as a Reader needs.
type disk struct {
	group.Env
	now     time.Time
	records map[string][]byte
}

func newDisk() *disk { return &disk{now: time.Unix(1, 0), records: map[string][]byte{}} }

func (d *disk) Now() time.Time        { return d.now }
func (d *disk) Get(key []byte) []byte { return d.records[string(key)] }
func (d *disk) Put(key, value []byte) { d.records[string(key)] = value }

// distant is a Source whose blocks never arrive.
type distant struct {
	chain.Source
	lookout chain.Lookout
	tip     int32
}

func (s *distant) Tip() chain.Cursor                     { return chain.Cursor{Height: s.tip} }
func (s *distant) Lookout() *chain.Lookout               { return &s.lookout }
func (s *distant) Next(chain.Cursor, func(*chain.Block)) {}

func TestEventsWaitForTheReadingAfterAStartWithNoServer(t *testing.T) {
	env, source := newDisk(), &distant{}
	source.lookout.Absent(env.now, errors.New("no network"))
	r := blockcursor.Open(env, source, 100)
	require.True(t, r.Deliver(nil, nil))

	source.tip = 300
	source.lookout.Answered(env.now, chain.Report{Height: source.tip})
	var handled []any
	handle := func(event any) { handled = append(handled, event) }
	for _, height := range []int32{100, 299, 300} {
		r.Look()
		require.False(t, r.Deliver([]any{height}, handle))
		require.Empty(t, handled)
		env.now = env.now.Add(time.Minute)
		r.Done(&chain.Block{Cursor: chain.Cursor{Height: height}}, false)
	}
	require.True(t, r.Deliver(nil, handle))
	require.Equal(t, []any{int32(100), int32(299), int32(300)}, handled)
}

func TestABirthThatWasSetTooLateCanBePutRight(t *testing.T) {
	env, source := newDisk(), &distant{tip: 112}
	require.EqualValues(t, 1059, blockcursor.Open(env, source, 1060).Height())
	require.EqualValues(t, 105, blockcursor.Open(env, source, 106).Height())
	require.EqualValues(t, 105, blockcursor.Open(env, source, 1060).Height())
}

func TestARunTooShortForManyBlocksKeepsThoseThatItRead(t *testing.T) {
	env, source := newDisk(), &distant{tip: 300}
	r := blockcursor.Open(env, source, 100)
	env.now = env.now.Add(2 * time.Second)
	r.Done(&chain.Block{Cursor: chain.Cursor{Height: 100, Hash: [32]byte{1}}}, false)
	require.EqualValues(t, 100, blockcursor.Open(env, source, 100).Height())
}
