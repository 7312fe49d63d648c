package api

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/contract/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// checkAdminOnly refuses a field that only the admin token may set, in a method that other tokens may call.
func checkAdminOnly(scope config.Scope, request proto.Message) error {
	field, act := adminOnlyField(request)
	if field == "" || scope == config.Admin {
		return nil
	}
	return &op.Error{Code: Forbidden, Field: field, Message: fmt.Sprintf("the %s token may not %s", scope, act)}
}

func adminOnlyField(request proto.Message) (field, act string) {
	if r, ok := request.(ownedRequest); ok && r.GetKeyOwner() != "" && makesKeys(request.ProtoReflect().Descriptor()) {
		return "key_owner", "use another token's keys"
	}
	switch r := request.(type) {
	case *pb.CreateInvoiceRequest:
		if r.BuyChannel != nil {
			return "buy_channel", "buy a channel"
		}
	case *pb.NewAddressRequest:
		if r.SwapIn {
			return "swap_in", "make a swap-in address, since the node pays fees for its deposits"
		}
	case *pb.CloseChannelRequest:
		if r.AcceptRisk {
			return "accept_risk", "risk a revoked commitment"
		}
		if r.Address != "" {
			return "address", "send a channel's money out of the node"
		}
	case *pb.OpenChannelsRequest: // A gift to a peer, or to a miner, would be a withdrawal by another name.
		switch pushing := slices.IndexFunc(r.Channels, func(c *pb.NewChannel) bool { return c.PushMsat != 0 }); {
		case pushing >= 0:
			return fmt.Sprintf("channels[%d].push_msat", pushing), "push money"
		case r.FeeRateSatPerVbyte != 0:
			return "fee_rate_sat_per_vbyte", "choose a fee rate"
		case r.All:
			return "all", "take the whole wallet"
		}
	}
	return "", ""
}
