package forwards

import (
	"bytes"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
)

// maxDetail bounds the bytes that a failed payment adds to the history.
const maxDetail = 160

var batchKey, epochKey = []byte(keyspace.LatestForwards), []byte(keyspace.ForwardsEpoch)

// GetHead asks a shard for its Head.
type GetHead struct{}

// Effect implements op.Request.
func (*GetHead) Effect() op.Effect { return op.Looks }

// Head is the end of a shard's newest Batch. An answer is complete if the archives cover all up to there.
type Head struct {
	Through Stamp `cbor:"1,keyasint,omitzero"`
}

func init() {
	keyspace.Declare(keyspace.LatestForwards, new(Batch))
	keyspace.Declare(keyspace.ForwardsEpoch, new(Epoch))
	codec.Register(codec.Messages{560: &GetHead{}, 561: &Head{}})
}

// Recorder writes a shard's batches. A nil one records nothing.
type Recorder struct {
	env    group.Env
	batch  Batch
	walker codec.Walker
}

// Epoch is what a shard knows of the restores that it has been through. It is stored while the history is being kept.
type Epoch struct {
	// Signs changes with each sign of a restore, and is zero if there has been none. Rollbacks counts those that were proved.
	Signs     uint64 `cbor:"1,keyasint,omitzero"`
	Rollbacks uint32 `cbor:"2,keyasint,omitzero"`
	// FromSeed says that the shard stands for a node which may have forwarded before it was restored from its seed.
	FromSeed bool `cbor:"3,keyasint,omitzero"`
	// Alone says that the hub has one machine.
	Alone bool `cbor:"4,keyasint,omitzero"`
}

// continues reports whether every forward so far has been put in a Batch that the stored head covers.
func (e Epoch) continues(store group.Store) bool {
	stored := store.Get(epochKey)
	if stored == nil {
		return !e.FromSeed && store.Get(batchKey) == nil && store.Get([]byte(keyspace.RunningForwards)) == nil
	}
	last := codec.Stored[Epoch](stored)
	// The signs begin again when a lone hub becomes a cluster, whose first start counts as one.
	return e.Rollbacks == last.Rollbacks && (e.Signs == last.Signs || e.Signs == 0 || last.Alone && !e.Alone)
}

// NewRecorder goes on from the last leader's Batch. If forwards may have ended since then, it writes an empty Span,
// which leaves a gap for that time.
func NewRecorder(env group.Env, epoch Epoch) *Recorder {
	r := &Recorder{env: env}
	r.batch.Through = StoredHead(env).Through
	if !epoch.continues(env) {
		now := max(StampOf(env.Now()), r.batch.Through+1)
		r.batch.Span = Span{now, now}
		env.Put(batchKey, codec.Marshal(&r.batch))
	}
	if value := codec.Marshal(&epoch); !bytes.Equal(value, env.Get(epochKey)) {
		env.Put(epochKey, value)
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
	if store.Get(epochKey) != nil {
		store.Delete(epochKey)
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
