package feed

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/ledger"
)

// memory is as much of an Env as the log uses.
type memory struct {
	group.Env
	records map[string][]byte
}

func (memory) Now() time.Time             { return time.Unix(1, 0) }
func (m memory) Get(key []byte) []byte    { return m.records[string(key)] }
func (m memory) Put(key, value []byte)    { m.records[string(key)] = bytes.Clone(value) }
func (m memory) Create(key, value []byte) { m.Put(key, value) }
func (m memory) Delete(key []byte)        { delete(m.records, string(key)) }

func read(f *Feed, from uint64) *any {
	answer := new(any)
	f.Call(&group.Call{Request: &op.ReadEvents{From: from}, Reply: func(a any) { *answer = a }})
	return answer
}

func TestTheLogIsBoundedAndSaysWhatItHasDropped(t *testing.T) {
	env := memory{records: map[string][]byte{}}
	f := Open(env)
	for i := range Kept + slack + 5 {
		f.Add(&op.Wake{Amount: ln.Msat(i)})
	}
	require.Len(t, env.records, Kept+slack+1)

	f = Open(env)
	require.Equal(t, op.NotFound, (*read(f, 4)).(*op.Error).Code)
	require.Equal(t, op.Invalid, (*read(f, Kept+slack+6)).(*op.Error).Code)
	require.Equal(t, codec.Pack(&op.Wake{Amount: 5}), (*read(f, 5)).(*op.Events).Events[0].Body)

	first := read(f, Kept+slack+5)
	var last *any
	for range maxWaiting {
		last = read(f, Kept+slack+5)
	}
	require.Equal(t, &op.Events{}, *first)
	require.Nil(t, *last)
	f.Add(&op.Wake{})
	require.Len(t, (*last).(*op.Events).Events, 1)
}

func TestTheOldestEventCanStillBeReadAfterNewOnes(t *testing.T) {
	env := memory{records: map[string][]byte{}}
	f := Open(env)
	add := func(events int) {
		for range events {
			f.Add(&op.Wake{})
		}
	}
	add(2 * Kept)
	var span *op.EventSpan
	f.Call(&group.Call{Request: &op.GetEventSpan{}, Reply: func(a any) { span = a.(*op.EventSpan) }})
	require.EqualValues(t, Kept, span.Next-span.Oldest)
	for n := range span.Oldest { // as a release left it
		env.Delete(eventKey(n))
	}
	for range 2 {
		f = Open(env)
		add(slack / 2)
		require.Len(t, (*read(f, span.Oldest)).(*op.Events).Events, batch)
		require.Equal(t, op.NotFound, (*read(f, span.Oldest-1)).(*op.Error).Code)
	}
}

// forwarder is a group that forwards a payment for each amount that it is given.
type forwarder struct{ *Feed }

func (f forwarder) Step(events []any) (never time.Time) {
	for _, event := range events {
		if amount, ok := event.(ln.Msat); ok {
			f.Forwarded(amount, 1)
		} else {
			f.Call(event.(*group.Call))
		}
	}
	f.Flush()
	return never
}

func (forwarder) Stop() {}

func TestEachHoursForwardsOutliveTheirLeader(t *testing.T) {
	w := grouptest.New(1)
	g := w.NewNode().Add(0, func(env group.Env) group.App { return forwarder{Open(env)} })
	totals := func() (sums []ln.Msat) {
		for _, row := range g.Ask(&op.ListRows{Table: op.ForwardTable, Limit: 10}).(*op.Rows).Rows {
			sums = append(sums, codec.Stored[op.Forwards](row.Value).Amount)
		}
		return sums
	}
	forward := func(amount ln.Msat) {
		g.Submit(amount)
		w.Run()
		g.Crash()
	}
	require.Empty(t, totals())
	forward(1)
	require.Equal(t, []ln.Msat{1}, totals())
	forward(2)
	w.Advance(time.Hour)
	forward(4)
	forward(8)
	require.Equal(t, []ln.Msat{3, 12}, totals())
}

func TestLikePostingsOfOneStepAreAllKept(t *testing.T) {
	env := memory{records: map[string][]byte{}}
	f := Open(env)
	for range 3 {
		f.Post(ledger.Lost(env.Now(), 1, ln.Hash{1}, 5000))
	}
	delete(env.records, string(latestKey))
	require.Len(t, env.records, 3)
}
