// Package feed keeps a group's history for callers of the API: a numbered log of recent events, and
// tables in order of time. Both are written in the record of the change that they report, so they
// survive whatever it does. Forwarded payments are only added up, by the hour.
package feed

import (
	"cmp"
	"encoding/binary"
	"sort"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
)

const (
	// Kept is how many events a group keeps.
	Kept = 100_000
	// slack is how many more it stores, for a reader that has begun at the oldest while new ones push those out.
	slack = 10_000
	// batch bounds the work of one read.
	batch = 256
	// maxWaiting bounds the reads that wait for an event. Most of them have been given up.
	maxWaiting = 1024
)

// tablePrefix and an op.Table make the prefix of a listing, such as keyspace.PaymentRows.
const tablePrefix = "Et"

var firstKey, nextKey = []byte(keyspace.FirstEvent), []byte(keyspace.NextEvent)

func eventKey(number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(keyspace.Events), number)
}

// Feed belongs to its group's App. A nil Feed records nothing.
type Feed struct {
	env group.Env
	// InvoiceText finds what rows and events leave out. It is empty for an invoice that is gone.
	InvoiceText func(ln.Hash) string
	// first is the oldest event that has not been pruned.
	first, next uint64
	// newest is the stamp of the event before next, or zero if an earlier leader added that.
	newest  uint32
	origins origins
	waiting []*group.Call
	// forwards is the last row that was counted in, and unflushed says that it is not written yet.
	forwards  op.Forwards
	unflushed bool
	record    codec.Walker
	clearing  clearing
	entered   ln.Msat
	// latest is the latest date of any row, and storedLatest what the store has for that.
	latest, storedLatest time.Time
	// receipts is nil until the timeline is first read.
	receipts *indexProgress
}

// Open resumes a group's Feed.
func Open(env group.Env) *Feed {
	f := &Feed{env: env}
	if data := env.Get(nextKey); data != nil {
		f.next = binary.BigEndian.Uint64(data)
	}
	if data := env.Get(firstKey); data != nil {
		f.first = binary.BigEndian.Uint64(data)
	}
	// Formats 4 and 5 have no slack.
	if oldest := f.oldest(); oldest < f.promised() && env.Get(eventKey(oldest)) == nil {
		f.first = oldest + uint64(sort.Search(int(f.promised()-oldest), func(i int) bool { return env.Get(eventKey(oldest+uint64(i))) != nil }))
	}
	if data := env.Get(runningKey); data != nil {
		f.forwards = op.Forwards(*codec.Stored[running](data))
	}
	f.loadLatest()
	f.loadOrigins()
	f.loadReceiptIndex()
	return f
}

// Add logs an event, and files it if it is a row of a table.
func (f *Feed) Add(body any) {
	if f == nil {
		return
	}
	f.file(body)
	f.noteDate(true)
	event := op.Event{At: f.env.Now(), Body: codec.Pack(brief(body))}
	f.env.Create(eventKey(f.next), codec.Marshal(&event))
	if f.next >= Kept+slack {
		f.env.Delete(eventKey(f.next - Kept - slack))
	}
	f.next, f.newest = f.next+1, op.Stamp(event.At)
	f.env.Put(nextKey, binary.BigEndian.AppendUint64(nil, f.next))
	for _, call := range f.waiting {
		call.Reply(&op.Events{Events: []op.Event{{At: event.At, Body: codec.Pack(body)}}, Origins: f.origins[f.next-1]})
	}
	f.waiting = nil
}

// Call answers Mark, ReadEvents, GetEventSpan, ListRows and a Prune of the events. It returns false for any other request.
func (f *Feed) Call(call *group.Call) bool {
	if f == nil {
		return false
	}
	switch r := call.Request.(type) {
	case *op.Mark:
		call.Reply(&op.Done{})
	case *op.GetEventSpan:
		call.Reply(&op.EventSpan{Oldest: f.promised(), Next: f.next, Last: f.stampBefore(f.next)})
	case *op.ReadEvents:
		f.read(r, call)
	case *op.Prune:
		call.Reply(f.Prune(r.Before))
	case *op.ListRows:
		if r.Table == op.ForwardTable {
			f.fileForwards()
		}
		call.Reply(f.Rows(r))
	default:
		return false
	}
	return true
}

func (f *Feed) oldest() uint64 { return max(f.first, f.next-min(f.next, Kept+slack)) }

func (f *Feed) promised() uint64 { return max(f.first, f.next-min(f.next, Kept)) }

// stampBefore returns zero if that event is not kept.
func (f *Feed) stampBefore(n uint64) uint32 {
	if n <= f.oldest() {
		return 0
	}
	if n == f.next && f.newest != 0 { // A reader that keeps up asks for it after each event.
		return f.newest
	}
	return op.Stamp(codec.Stored[op.Event](f.env.Get(eventKey(n - 1))).At)
}

func (f *Feed) read(r *op.ReadEvents, call *group.Call) {
	from, most := r.From, uint64(min(cmp.Or(r.Most, batch), batch))
	switch {
	case from < f.oldest():
		call.Reply(&op.Error{Code: op.NotFound, Field: "cursor", Message: "events after it are no longer kept; read the lists, and follow from now"})
	case from > f.next:
		call.Reply(op.BadField("cursor", "is ahead of this node's events"))
	case r.After != 0 && r.After != cmp.Or(f.stampBefore(from), r.After):
		call.Reply(op.BadField("cursor", "follows events that this node has lost in a restore; follow from now, and read the lists"))
	case from == f.next:
		f.waiting = append(f.waiting, call)
		if len(f.waiting) > maxWaiting {
			f.waiting[0].Reply(&op.Events{})
			f.waiting = f.waiting[1:]
		}
	default:
		end := min(f.next, from+most)
		answer := &op.Events{Origins: f.origins[from]}
		if r.After == 0 { // A new reader may begin past an adoption whose event is no longer kept.
			answer.Origins = f.origins.upTo(from)
		}
		for n := from; n < end && (n == from || f.origins[n] == nil); n++ {
			answer.Events = append(answer.Events, f.wholeEvent(*codec.Stored[op.Event](f.env.Get(eventKey(n)))))
		}
		answer.Left = int(f.next-from) - len(answer.Events)
		call.Reply(answer)
	}
}
