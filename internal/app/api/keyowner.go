package api

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/contract/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// keyedMethods take a keyedRequest.
var keyedMethods = []string{
	"BuyInbound", "CreateInvoice", "Keysend", "OpenChannels", "PayInvoice", "PayLightningAddress", "PayOffer", "RunSettlement", "SpliceIn", "SpliceOut", "Withdraw",
}

// keyOwner returns whose idempotency keys a token means if it names nobody's. One that can have none means the admin's.
func keyOwner(scope config.Scope, named *op.Token) config.Scope {
	if scope == config.ReadOnly || named != nil && !slices.ContainsFunc(keyedMethods, func(method string) bool { return mayCall(named, method) }) {
		return config.Admin
	}
	return scope
}

// ownKey replaces the idempotency key in a request with the name under which its owner's is stored.
func ownKey(ctx context.Context, n *node.Node, caller config.Scope, request proto.Message) (context.Context, error) {
	r, ok := request.(interface{ GetKeyOwner() string })
	if !ok {
		return ctx, nil
	}
	message := request.ProtoReflect()
	field := cmp.Or(message.Descriptor().Fields().ByName("idempotency_key"), message.Descriptor().Fields().ByName("splice_key"))
	key, owner := message.Get(field).String(), cmp.Or(r.GetKeyOwner(), string(caller))
	switch {
	case !tokenName.MatchString(owner):
		return ctx, op.BadField("key_owner", "is not the name of a token")
	case key == "" && r.GetKeyOwner() != "":
		return ctx, op.BadField("key_owner", "needs %s", field.Name())
	case strings.HasPrefix(key, op.OwnerMark) || strings.HasPrefix(key, "\x00"+op.OwnerMark):
		return ctx, op.BadField(string(field.Name()), "must not begin with the control character U+0002")
	case key == "" || owner == string(config.Admin):
		return ctx, nil
	}
	stored, err := n.StoredKey(ctx, owner, key, keyKind(request))
	message.Set(field, protoreflect.ValueOfString(stored))
	return ctx, err
}

func keyKind(request proto.Message) node.KeyKind {
	switch request.(type) {
	case *pb.CreateInvoiceRequest, *pb.CreateOfferRequest, *pb.GetInvoiceRequest:
		return node.InvoiceKeys
	case *pb.OpenChannelsRequest:
		return node.OpeningKeys
	}
	return node.SpendingKeys
}

// keyView gives a stored key as its caller wrote it, and keyOwnerView that caller's token.
func keyView(stored string) string {
	_, key := op.SplitKey(stored)
	return text(key)
}

func keyOwnerView(stored string) string {
	owner, _ := op.SplitKey(stored)
	return text(owner)
}
