package move

import (
	"time"

	"harborlane.example/spliced/internal/contract/group"
)

// This file has what a shard's group does about its rows and its moves, before and after a survey.

// breakOffMoves follows an override. The other end may have had writes from the lost records, or a handover.
func (h *host) breakOffMoves() {
	var partners []group.Index
	if h.Out != nil {
		partners = append(partners, h.Out.Move.To)
	}
	if !h.Out.handedOver() {
		h.dropDeparture()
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
	a := answer{Moving: h.Out.progress(), Groups: h.Survey.Partners, Used: h.used(), Kept: h.offered()}
	if h.Out != nil {
		a.Groups = []group.Index{h.Out.Move.To}
	}
	h.reply(by, q, a)
}

// endSurvey does so if it can. Otherwise it returns when it is next due, or the zero time.
func (h *host) endSurvey() (wake time.Time) {
	if !h.heardEnough() {
		h.warnIfStuck()
		return wake
	}
	if forgotten := h.forgotten(); len(forgotten) > 0 {
		if wake, done := h.salvage(forgotten); !done {
			return wake
		}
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
