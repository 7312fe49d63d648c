package move

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/groupkit/feed"
)

// arrival is the target's part in a move.
type arrival struct {
	Proposal proposal `cbor:"1,keyasint"`
	// Token is zero until the proposal is accepted, which waits for the rows of any earlier move to be deleted.
	Token uint64 `cbor:"2,keyasint,omitzero"`
	// Complete says that the rows are all that the source had after one of its Steps.
	Complete bool `cbor:"3,keyasint,omitzero"`
	Adopted  bool `cbor:"4,keyasint,omitzero"`
	// Awaited lists the groups whose cut has yet to come.
	Awaited []group.Index `cbor:"5,keyasint,omitempty"`
	// Imminent says that the handover is next.
	Imminent bool `cbor:"6,keyasint,omitzero"`
	// Replicating says that the answer to the last chunk waits until every replica has the copy.
	Replicating bool `cbor:"7,keyasint,omitzero"`

	// record is the one that this leader waits for them to flush.
	record uint64
	// handover waits for the end of the Step that has read it.
	handover *handover
}

func (a *arrival) from() group.Index { return a.Proposal.Move.From }

// target takes slots on.
type target struct{ *member }

func (t target) has(token uint64) bool { return t.In != nil && t.In.Token != 0 && t.In.Token == token }

func (t target) consider(p *proposal) {
	if t.In != nil && t.In.from() == p.Move.From {
		t.abandon()
	}
	refusal := &accepted{Attempt: p.Attempt}
	switch merge := p.Move.Merge; {
	case t.In != nil || t.Out != nil:
		refusal.Refusal = "the target is busy with another move"
	case merge && len(t.mine()) == 0:
		refusal.Refusal = "the target has no slots"
	case merge && p.Epoch != t.epoch(): // No one count would tell the stale channels of both from the current ones.
		refusal.Refusal = "the shards have had different numbers of overrides"
	case !merge && p.Lost == 0 && t.used():
		refusal.Refusal = "the target has had slots before, or an override"
	default:
		if !merge && !t.Vacant && len(t.mine()) == 0 {
			t.Vacant = true
			t.startSweep()
		}
		t.In, t.dirty = &arrival{Proposal: *p}, true
		return
	}
	t.box.Send(p.Move.From, refusal)
}

// advance comes at the end of each Step. It returns when it is next due, or the zero time.
func (t target) advance() (wake time.Time) {
	switch in := t.In; {
	case in == nil:
	case in.Replicating:
		return t.awaitReplicas()
	case in.handover != nil:
		h := in.handover
		in.handover, t.dirty = nil, true
		if err := t.mergeShared(); err != nil {
			t.decline(err)
		} else {
			t.adopt(h)
		}
	case in.Token != 0 || t.Sweep != nil:
	case !in.Proposal.Move.Merge && !t.Vacant:
		t.takeWithoutRows()
	default:
		// From here on the shard's counts continue the source's. An override of this group raises them, and so
		// casts doubt on the copy.
		theirs := in.Proposal.Epoch
		t.Offset = epoch{theirs.Overrides - t.env.Overrides(), theirs.Rollbacks - t.env.Rollbacks()}
		in.Token, t.dirty = t.env.Rand().Uint64()|1, true
		t.box.Send(in.from(), &accepted{Attempt: in.Proposal.Attempt, Token: in.Token})
	}
	return wake
}

// replicasEvery is how often a target looks whether its replicas have caught up.
const replicasEvery = 100 * time.Millisecond

// flushedEverywhere reports whether every replica has a record. If that is zero, it becomes the one that this Step writes.
func (m *member) flushedEverywhere(record *uint64) bool {
	next, everywhere := m.env.Replication()
	if *record == 0 {
		*record, m.dirty = next, true
	}
	return everywhere >= *record
}

// awaitReplicas confirms a complete copy. A majority is not enough for that: the source will delete its rows, and an override
// that went on from a replica without them would lose whole channels, not just their last records. The source serves meanwhile.
func (t target) awaitReplicas() (wake time.Time) {
	in := t.In
	if !t.flushedEverywhere(&in.record) {
		return t.env.Now().Add(replicasEvery)
	}
	in.Replicating, t.dirty = false, true
	t.box.Send(in.from(), &stored{Token: in.Token})
	return wake
}

// takeWithoutRows is for a second copy that comes when the group has other slots, at another block. That takes
// overrides which go back past several moves. Somebody must own the slots, and their channels are then lost ones.
func (t target) takeWithoutRows() {
	p := t.In.Proposal
	if lost := p.Move.Slots.Without(t.mine()); len(lost) > 0 {
		t.logForgotten(lost, false)
		t.Offset.Overrides++
	}
	t.Claims = t.Claims.merge(claim{Slots: p.Move.Slots, Owner: t.self, Version: max(t.Claims.version(), p.Lost) + outbid})
	t.announce(p.Move.From)
	t.abandon()
}

func (t target) store(w *writes) {
	in := t.In
	for _, r := range w.Rows {
		switch {
		case in.Proposal.Move.Merge && isShared(r.Key, t.dir):
			if !keyspace.MergeEarly(t.env, r.Key, r.Value) {
				setAside(t.env, r.Key, r.Value)
			}
		case len(r.Value) == 0:
			t.env.Delete(r.Key)
		default:
			t.env.Put(r.Key, r.Value)
		}
	}
	t.box.Inherit(w.Marks)
	if !w.Confirm {
		return
	}
	in.Imminent, in.Complete, t.dirty = in.Complete, w.Complete, true
	if in.Imminent {
		if _, err := t.mergedRows(); err != nil { // That spares the source a stop for nothing.
			t.decline(err)
			return
		}
	}
	in.Replicating = in.Complete && !in.Imminent && in.Proposal.Lost == 0 // During a second copy nobody serves the slots.
	if in.Replicating {
		t.awaitReplicas()
	} else {
		t.box.Send(in.from(), &stored{Token: w.Token})
	}
}

func (t target) decline(err error) {
	t.box.Send(t.In.from(), &declined{Token: t.In.Token, Reason: err.Error(), ForNow: errors.Is(err, keyspace.ErrNotNow)})
}

// maxMergedRows bounds the one record in which a merge joins the shared rows.
const maxMergedRows = 100_000

// mergedRows returns what a merge would write now.
func (t target) mergedRows() ([]keyspace.Write, error) {
	if !t.In.Proposal.Move.Merge {
		return nil, nil
	}
	count := 0
	rows, err := keyspace.MergeShared(t.env, func(yield func(key, value []byte) bool) {
		t.scanAside(func(key, value []byte) bool {
			count++
			return count <= maxMergedRows && yield(key, value)
		})
	})
	if count > maxMergedRows {
		return nil, fmt.Errorf("the source has over %d shared rows that the target lacks", maxMergedRows)
	}
	return rows, err
}

// scanAside visits the source's shared rows, except those that a merge need not look at.
func (t target) scanAside(visit func(key, value []byte) bool) {
	t.env.Scan([]byte(keyspace.SetAside), nil, func(key, value []byte) bool {
		key, value = fromAside(key, value)
		// Every shard of a lone hub has the same index of other people's closes.
		same := len(key) > len(keyspace.TableOf(key).Prefix) && bytes.Equal(value, t.env.Get(key))
		return same || len(value) == 0 || visit(key, value)
	})
}

func (t target) mergeShared() error {
	rows, err := t.mergedRows()
	for _, r := range rows {
		t.env.Put(r.Key, r.Value)
	}
	return err
}

func (t target) adopt(h *handover) {
	in, move := t.In, t.In.Proposal.Move
	ours := h.Claims.within(move.Slots)
	t.learn(move.From, h.Claims)
	t.Claims, t.Vacant = t.Claims.merge(ours...), false
	feed.Continue(t.env, h.History)
	in.Adopted, in.Awaited = true, senders(h.Claims, move)
	for _, g := range bystanders(h.Claims, move) {
		t.box.Send(g, &arrived{Claim: ours[0]})
	}
	t.box.Send(move.From, &adopted{Token: in.Token})
	if move.Merge {
		t.startSweep() // of the rows that were set aside
		t.box.Send(move.From, &cut{Token: in.Token, Of: t.self, Target: t.self})
	}
	if t.Audit != nil {
		t.Audit(t.env, t.dir, move)
	}
	t.Log.Info("adopted slots", "slots", move.Slots, "from", move.From, "to", t.self)
}

func (t target) release(sender group.Index) {
	in := t.In
	in.Awaited, t.dirty = except(in.Awaited, sender), true
	if in.Adopted && len(in.Awaited) == 0 {
		t.In = nil
		t.close(in.from(), in.Token, 0)
	}
}

// questioned says that another group has had an override. If that is the source, no handover from its lost
// records may be adopted once we have answered.
func (t target) questioned(by group.Index, q *question) {
	if t.In != nil && t.In.from() == by && t.In.Proposal.Survey != q.Survey {
		t.abandon()
	}
}

// abandon ends the move without the source. Slots that were adopted stay, and otherwise the copy goes.
func (t target) abandon() {
	in := t.In
	t.In, t.dirty = nil, true
	if in.Adopted {
		t.announce(in.Awaited...)
	} else {
		t.startSweep()
	}
	if in.Token == 0 {
		t.box.Send(in.from(), &accepted{Attempt: in.Proposal.Attempt, Refusal: "one of its ends has had an override"})
	} else {
		t.close(in.from(), in.Token, 0)
	}
}
