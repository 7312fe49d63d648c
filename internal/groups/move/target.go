package move

import (
	"harborlane.example/spliced/internal/groups/feed"
	"harborlane.example/spliced/internal/groups/group"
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
}

func (a *arrival) from() group.Index { return a.Proposal.Move.From }

// target takes slots on.
type target struct{ *member }

func (t target) has(token uint64) bool { return t.In != nil && t.In.Token != 0 && t.In.Token == token }

func (t target) consider(p *proposal) {
	refusal := &accepted{ID: p.Move.ID}
	switch {
	case t.In != nil || t.Out != nil:
		refusal.Refusal = "the target is busy with another move"
	case !t.Vacant:
		refusal.Refusal = "the target has had slots before"
	case t.Survey.ID != 0: // It may have had slots in the records that it has lost, and letters for them may be on their way.
		refusal.Refusal = "the target has had an override"
	default:
		t.In, t.dirty = &arrival{Proposal: *p}, true
		return
	}
	t.box.Send(p.Move.From, refusal)
}

// advance comes at the end of each Step.
func (t target) advance() {
	in := t.In
	if in == nil || in.Token != 0 || t.Sweep != nil {
		return
	}
	// From here on the shard's counts continue the source's. An override of this group raises them, and so
	// casts doubt on the copy.
	theirs := in.Proposal.Epoch
	t.Offset = epoch{theirs.Overrides - t.env.Overrides(), theirs.Rollbacks - t.env.Rollbacks()}
	in.Token, t.dirty = t.env.Rand().Uint64()|1, true
	t.box.Send(in.from(), &accepted{ID: in.Proposal.Move.ID, Token: in.Token})
}

func (t target) store(w *writes) {
	for _, r := range w.Rows {
		if len(r.Value) == 0 {
			t.env.Delete(r.Key)
		} else {
			t.env.Put(r.Key, r.Value)
		}
	}
	t.box.Inherit(w.Marks)
	if w.Confirm {
		t.In.Imminent, t.In.Complete, t.dirty = t.In.Complete, w.Complete, true
		t.box.Send(t.In.from(), &stored{Token: w.Token})
	}
}

func (t target) adopt(h *handover) {
	in, move := t.In, t.In.Proposal.Move
	ours := h.Claims.within(move.Slots)
	t.learn(move.From, h.Claims)
	t.Claims, t.Vacant = t.Claims.merge(ours...), false
	feed.Continue(t.env, h.History)
	in.Adopted, in.Awaited = true, bystanders(h.Claims, move)
	for _, g := range in.Awaited {
		t.box.Send(g, &arrived{Claim: ours[0]})
	}
	t.box.Send(move.From, &adopted{Token: in.Token})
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
		t.box.Send(in.from(), &accepted{ID: in.Proposal.Move.ID, Refusal: "one of its ends has had an override"})
	} else {
		t.close(in.from(), in.Token, 0)
	}
}
