package shard

import (
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
)

// duty leaves out the evicted channels, which have nothing to do until a block or their peer has them loaded.
func (s *queries) duty(*op.GetDuty) *op.Duty {
	duty := s.blocks.Duty(s.box, group.Control)
	duty.Progress += s.rises
	if duty.Open == "" {
		duty.Open = s.buyerDuty()
	}
	for e := range s.table.All() {
		if duty.Open != "" {
			break
		}
		if duty.Open = e.Duty(); duty.Open == "" && e.remote.offersPayment() {
			duty.Open = "a peer's payment has yet to be read"
		}
	}
	duty.AwaitsTower = s.towerDuty()
	if duty.AwaitsTower && duty.Open == "" {
		duty.Open = "the watchtower has yet to answer"
	}
	return duty
}

func (r *remote) offersPayment() bool {
	return r != nil && len(r.unread) > 0 && r.readTo < len(r.unread[0].Messages) && newHTLC(r.unread[0].Messages[r.readTo]) != nil
}
