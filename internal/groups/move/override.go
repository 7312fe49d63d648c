package move

import (
	"time"

	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/groups/slot"
)

// This file has what a shard's group does about its rows and its moves, before and after a survey.

// breakOffMoves follows an override. The other end may have had writes from the lost records, or a handover.
func (h *host) breakOffMoves() {
	var partners []group.Index
	if h.Out != nil {
		partners = append(partners, h.Out.Move.To)
	}
	if !h.Out.handedOver() {
		h.Out = nil
	}
	if h.In != nil { // It ends with the survey, which may find that this copy is all that is left.
		partners = append(partners, h.In.from())
	}
	h.beginSurvey(partners...)
}

func (h *host) questioned(by group.Index, q *question) {
	if !h.Survey.Open {
		h.source.questioned(by)
		h.target.questioned(by, q)
	}
	a := answer{Moving: h.Out.progress(), Groups: h.Survey.Partners, Used: h.used()}
	if h.Out != nil {
		a.Groups = []group.Index{h.Out.Move.To}
	}
	h.reply(by, q, a)
}

// salvage readies the rows of slots that the group has forgotten, and reports whether it has a whole copy of them.
// Part of a channel's rows could not be loaded, so anything less is deleted. The channels are then lost ones.
func (h *host) salvage(forgotten slot.Set) (whole bool) {
	if h.purged {
		return false
	}
	in := h.In
	if in != nil && in.Complete && in.Proposal.Move.Slots.Covers(forgotten) {
		err := h.target.mergeShared()
		if err == nil {
			return true
		}
	}
	if in != nil {
		in.Complete = false
	}
	h.purged = true
	h.startSweep()
	h.Sweep.Moves = nil // No letter can be sent yet. The control group asks again.
	return false
}

// endSurvey does so if it can. Otherwise it returns when it is next due, or the zero time.
func (h *host) endSurvey() (wake time.Time) {
	if !h.heardEnough() {
		h.warnIfStuck()
		return wake
	}
	if forgotten := h.forgotten(); len(forgotten) > 0 {
		whole := h.salvage(forgotten)
		if !whole && h.Sweep != nil {
			return h.sweepSome()
		}
		h.Log.Error("this group had adopted slots in records that it has lost", "group", h.self, "slots", forgotten, "has_older_copy", whole)
		h.Vacant = false
	}
	h.decide()
	if h.Claims.version() > 0 {
		h.startSweep()
	}
	if h.In != nil {
		h.target.abandon()
	}
	if h.Out != nil {
		h.source.recheck()
	}
	h.resume()
	waiting := h.queue
	h.queue = nil
	for _, event := range waiting {
		h.sort(event)
	}
	return time.Time{}
}
