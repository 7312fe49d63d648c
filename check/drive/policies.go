package drive

import (
	"context"
	"time"

	pb "harborlane.example/spliced/proto/spliced/v1"
)

// setPolicies changes the policies of the hub's channels while they forward. It leaves the fees alone, so that the judge knows each payment's fee.
// No policy asks for more than the hub's own CLTV delta, so the hints that were read at the start stay good.
func (c client) setPolicies(round context.Context) {
	for sleep(round, c.between(200*time.Millisecond, time.Second)) {
		channel := c.first[pick(c, c.rig.Phones)].ChannelId
		c.once(c.rig.Hub, &pb.SetChannelPolicyRequest{Channel: channel, ExpiryDeltaBlocks: new(c.expiryDelta - c.Uint32N(16))})
	}
}
