package drive

import (
	"context"
	"slices"
	"time"

	pb "harborlane.example/spliced/proto/spliced/v1"
)

// searchForwards asks the hub what became of recent payments, and what a customer has sent and received.
func (c client) searchForwards(round context.Context) {
	for sleep(round, c.between(20*time.Millisecond, 200*time.Millisecond)) {
		c.mu.Lock()
		recent := slices.Clone(c.payments[max(0, len(c.payments)-200):])
		c.mu.Unlock()
		recent = slices.DeleteFunc(recent, func(p payment) bool { return p.hash == "" })
		request := &pb.ListForwardsRequest{NodeId: c.ids[pick(c, c.rig.Phones).Name], PageSize: 200}
		if len(recent) > 0 && c.chance(0.9) {
			request = &pb.ListForwardsRequest{PaymentHash: pick(c, recent).hash}
		}
		c.once(c.rig.Hub, request)
	}
}
