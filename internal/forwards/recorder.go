package forwards

import (
	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/groups/keyspace"
)

// maxDetail bounds the bytes that a failed payment adds to the history.
const maxDetail = 160

var batchKey = []byte(keyspace.LatestForwards)

// GetHead asks a shard for its Head.
type GetHead struct{}

// Head is the end of a shard's newest Batch. An answer is complete if the archives cover all up to there.
type Head struct {
	Through Stamp `cbor:"1,keyasint,omitzero"`
}

func init() {
	keyspace.Declare(keyspace.LatestForwards, new(Batch))
	codec.Register(codec.Messages{560: &GetHead{}, 561: &Head{}})
}

// Recorder writes a shard's batches. A nil one records nothing.
type Recorder struct {
	env    group.Env
	batch  Batch
	walker codec.Walker
}

// NewRecorder goes on from the last leader's Batch.
func NewRecorder(env group.Env) *Recorder {
	r := &Recorder{env: env}
	r.batch.Through = StoredHead(env).Through
	if r.batch.Through == 0 && env.Get([]byte(keyspace.RunningForwards)) != nil {
		// The shard has forwarded without a history. An empty Span leaves a gap for all that came before.
		now := StampOf(env.Now())
		r.batch.Span = Span{now, now}
		env.Put(batchKey, codec.Marshal(&r.batch))
	}
	return r
}

// StoredHead answers GetHead. It needs no Recorder, which a group that has given all its slots away does not have.
func StoredHead(store group.Store) *Head {
	if stored := store.Get(batchKey); stored != nil {
		return &Head{Through: codec.Stored[Batch](stored).Through}
	}
	return &Head{}
}

// Interrupt is for a leader that keeps no history. The next Recorder then leaves a gap for its time.
func Interrupt(store group.Store) {
	if store.Get(batchKey) != nil {
		store.Delete(batchKey)
	}
}

// Add must be followed by Flush in the same Step.
func (r *Recorder) Add(f Forward) {
	if r != nil {
		f.Detail = f.Detail[:min(len(f.Detail), maxDetail)]
		r.batch.Forwards = append(r.batch.Forwards, f)
	}
}

// Flush writes the Step's Batch, if any forward has ended.
func (r *Recorder) Flush() {
	if r == nil || len(r.batch.Forwards) == 0 {
		return
	}
	b, now := &r.batch, StampOf(r.env.Now())
	b.Span = Span{After: b.Through, Through: max(now, b.Through+1)}
	b.Ahead = b.Through - now
	r.env.Put(batchKey, r.walker.Flatten(b))
	b.Forwards = b.Forwards[:0]
}
