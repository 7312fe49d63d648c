package drive

import (
	"context"
	"time"

	pb "harborlane.example/spliced/proto/spliced/v1"
)

// defaultExpiryDelta is the hub's setting. No policy asks for more, so the hints that were read at the start stay good.
const defaultExpiryDelta = 144

// setPolicies changes the policies of the hub's channels while they forward. It leaves the fees alone, so that the judge knows each payment's fee.
func (c client) setPolicies(round context.Context) {
	for sleep(round, c.between(200*time.Millisecond, time.Second)) {
		channel := c.first[pick(c, c.rig.Phones)].ChannelId
		c.once(c.rig.Hub, &pb.SetChannelPolicyRequest{Channel: channel, ExpiryDeltaBlocks: new(defaultExpiryDelta - c.Uint32N(16))})
	}
}
