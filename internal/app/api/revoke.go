package api

import (
	"context"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// Format 8 stored no outflow for the splice of a token that had no limit, and no owner in its key. Only the audit log says whose it is.

// queuedWithin bounds the time between a call's arrival and its splice's date, by two machines' clocks.
const queuedWithin = 2 * time.Minute

func (s *service) revoke(ctx context.Context, r *op.RevokeToken) (*node.Revocation, error) {
	revoked, err := s.node.RevokeToken(ctx, r)
	if err != nil {
		return nil, err
	}
	outflows, err := s.unownedOutflows(ctx, revoked)
	if err == nil {
		err = s.node.StopSplices(ctx, outflows, revoked)
	}
	if err != nil {
		return nil, node.PartlyRevoked(err)
	}
	return revoked, nil
}

// unownedOutflows finds the token's splices among the unfinished ones whose keys have no owner. It reads no record twice.
func (s *service) unownedOutflows(ctx context.Context, revoked *node.Revocation) (outflows []op.Outflow, _ error) {
	splices, err := s.node.ListSplices(ctx, &op.ListSplices{})
	if err != nil {
		return nil, err
	}
	var requests []string
	read := revoked.Token.Created.Add(-queuedWithin)
	for _, splice := range splices {
		listed := slices.ContainsFunc(revoked.Uncancelled, func(other op.Splice) bool { return other.Key == splice.Key })
		if owner, _ := op.SplitKey(splice.Key); owner != "" || listed || !unfinished(splice) {
			continue
		}
		if until := splice.Created.Add(queuedWithin); until.After(read) {
			more, err := s.unchargedRequests(ctx, revoked.Token.Name, op.Filter{From: group.Later(read, splice.Created.Add(-queuedWithin)), Until: until})
			if err != nil {
				return nil, err
			}
			requests, read = append(requests, more...), until
		}
		key := recordedKey(splice.Key)
		if slices.ContainsFunc(requests, func(request string) bool { return strings.Contains(" "+request+" ", key) }) {
			outflows = append(outflows, op.Outflow{Token: revoked.Token.Name, Key: splice.Key, Channel: splice.Channel.String()})
		}
	}
	return outflows, nil
}

// unchargedRequests lists a token's requests for splices that have no charge, and were not refused.
func (s *service) unchargedRequests(ctx context.Context, token string, during op.Filter) (requests []string, _ error) {
	for page := (node.Page{Size: MaxPageSize, Filter: during}); ; {
		list, err := s.node.AuditLog(ctx, token, page)
		if err != nil {
			return nil, err
		}
		for _, call := range list.Items {
			splices := slices.Contains([]string{"SpliceIn", "SpliceOut", "BuyInbound"}, call.Method)
			if splices && call.Charge == nil && slices.Contains([]op.Code{"", op.Succeeded, op.NoAnswer}, call.Outcome) {
				requests = append(requests, call.Request)
			}
		}
		if page.After = list.Next; len(page.After) == 0 {
			return requests, nil
		}
	}
}

// recordedKey is a key's field as the audit log has it, between spaces.
func recordedKey(key string) string {
	field := new(pb.SpliceOutRequest).ProtoReflect().Descriptor().Fields().ByName("idempotency_key")
	return " idempotency_key=" + describeValue(field, protoreflect.ValueOfString(key)) + " "
}
