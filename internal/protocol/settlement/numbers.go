package settlement

import (
	"slices"

	"harborlane.example/spliced/internal/contract/op"
)

// Settlements are numbered from 1. A restored hub cannot know how far its lost state had counted, nor how often the same
// backup was restored before. So it goes on from the Unix time, which grows faster than the numbers do.

// skipped stands for the numbers between two that were used.
type skipped struct {
	After  uint64 `cbor:"1,keyasint"`
	Before uint64 `cbor:"2,keyasint"`
}

func (s skipped) has(id uint64) bool { return s.After < id && id < s.Before }

var errLost = op.Errorf(op.OutcomeUnknown, "the hub has lost records in a restore, and that settlement may be among them")

func (c *Coordinator) newID() uint64 {
	h := &c.head
	id := h.LastID + 1
	if h.Lost {
		id = max(id, uint64(max(0, c.Env.Now().Unix())))
		h.Lost, h.Skipped = false, append(h.Skipped, skipped{h.LastID, id})
	}
	h.LastID = id
	c.saveHead()
	return id
}

func (h *head) mayBeLost(id uint64) bool {
	return h.Lost && id > h.LastID || slices.ContainsFunc(h.Skipped, func(s skipped) bool { return s.has(id) })
}

// following returns the next number that was not skipped.
func (h *head) following(id uint64) uint64 {
	for _, s := range h.Skipped {
		if s.has(id + 1) {
			return s.Before
		}
	}
	return id + 1
}

// beforeNewest returns a number that is followed by so many settlements, or zero.
func (h *head) beforeNewest(count uint64) uint64 {
	id := h.LastID
	for _, s := range slices.Backward(h.Skipped) {
		since := id - s.Before + 1
		if count <= since {
			break
		}
		id, count = s.After, count-since
	}
	return id - min(id, count)
}
