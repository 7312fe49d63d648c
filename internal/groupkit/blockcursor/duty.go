package blockcursor

import (
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/mail"
)

// Duty answers op.GetDuty with what any group can owe: blocks to read, and letters that the others have yet to take.
func (r *Reader) Duty(box *mail.Box, others ...group.Index) *op.Duty {
	duty := &op.Duty{Open: r.Stale(), Progress: r.done}
	if duty.Open == "" && r.at.Height < r.tip {
		duty.Open = r.progress()
	}
	for _, other := range others {
		sent, received := box.Counts(other)
		duty.Progress += sent + received
		if duty.Open == "" && box.Backlog(other) > 0 {
			duty.Open = "the wallet and the channels have yet to hear each other"
		}
	}
	return duty
}
