package api

import (
	"cmp"
	"context"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/contract/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// makesKeys reports whether a request begins something under its idempotency key. Any other with a key_owner only refers to a key.
func makesKeys(request protoreflect.MessageDescriptor) bool {
	fields := request.Fields()
	return fields.ByName("idempotency_key") != nil && fields.ByName("key_owner") != nil && !reads(string(request.Name()))
}

// mayMakeKeys reports whether a named token may call a method that does.
func mayMakeKeys(named *op.Token) bool {
	for i := range Methods().Len() {
		if method := Methods().Get(i); makesKeys(method.Input()) && mayCall(named, string(method.Name())) {
			return true
		}
	}
	return false
}

// ownKey replaces the idempotency key in a request with the name under which its owner's is stored. named is nil for a built-in token.
func ownKey(ctx context.Context, n *node.Node, caller config.Scope, named *op.Token, request proto.Message) error {
	r, ok := request.(ownedRequest)
	if !ok {
		return nil
	}
	if caller == config.ReadOnly {
		caller = config.Admin
	}
	message := request.ProtoReflect()
	field := cmp.Or(message.Descriptor().Fields().ByName("idempotency_key"), message.Descriptor().Fields().ByName("splice_key"))
	key, owner := message.Get(field).String(), cmp.Or(r.GetKeyOwner(), string(caller))
	switch {
	case !tokenName.MatchString(owner):
		return op.BadField("key_owner", "is not the name of a token")
	case key == "" && r.GetKeyOwner() != "":
		return op.BadField("key_owner", "needs %s", field.Name())
	case strings.HasPrefix(key, op.OwnerMark) || strings.HasPrefix(key, "\x00"+op.OwnerMark):
		return op.BadField(string(field.Name()), "must not begin with the control character U+0002")
	case key == "" || owner == string(config.Admin):
		return nil
	}
	stored, err := n.StoredKey(ctx, owner, key, keyKind(request))
	if err != nil {
		return err
	}
	// A token that can make no key is an observer of the admin's. But it may have made this one before a rotation.
	if named != nil && r.GetKeyOwner() == "" && !makesKeys(message.Descriptor()) && !mayMakeKeys(named) {
		if own, err := n.HasKey(ctx, stored, keyKind(request)); !own {
			return err
		}
	}
	message.Set(field, protoreflect.ValueOfString(stored))
	return nil
}

type ownedRequest interface{ GetKeyOwner() string }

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
