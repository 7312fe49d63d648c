package api

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/contract/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func TestEveryKeyedMethodIsListed(t *testing.T) {
	for i := range Methods().Len() {
		method := Methods().Get(i)
		has := func(name protoreflect.Name) bool { return method.Input().Fields().ByName(name) != nil }
		require.Equal(t, has("attempt_token") || method.Name() == "CreateOffer", makesKeys(method.Input()), method.Name())
		if classOf(string(method.Name())) != administers {
			require.Equal(t, has("idempotency_key") || has("splice_key"), has("key_owner"), method.Name())
		}
	}
}

func TestTokensShareNoKeys(t *testing.T) {
	url, _ := serve(t)
	ctx, admin, key := t.Context(), NewClient(url, token, nil), strings.Repeat("k", node.MaxKeyBytes)
	clients := map[string]Client{"admin": admin, "invoice": NewClient(url, config.InvoiceOnly.Token(token), nil)}
	for _, name := range []string{"a", "b"} {
		clients[name] = NewClient(url, unlimitedToken(t, admin, name, "invoice", "Keysend"), nil)
	}
	reader := NewClient(url, config.ReadOnly.Token(token), nil)
	for i, owner := range []string{"a", "admin", "b", "invoice"} {
		c, amount := clients[owner], int64(1000+i)
		made, err := c.CreateInvoice(ctx, &pb.CreateInvoiceRequest{IdempotencyKey: key, AmountMsat: amount})
		require.NoError(t, err, owner)
		require.Equal(t, key, made.Invoice.IdempotencyKey)
		require.Equal(t, strings.TrimPrefix(owner, "admin"), made.Invoice.KeyOwner)
		_, err = c.CreateInvoice(ctx, &pb.CreateInvoiceRequest{IdempotencyKey: key, AmountMsat: 1})
		require.Equal(t, "conflict", Detail(err).GetCode())

		own, err := c.GetInvoice(ctx, &pb.GetInvoiceRequest{IdempotencyKey: key})
		require.NoError(t, err)
		read, err := reader.GetInvoice(ctx, &pb.GetInvoiceRequest{IdempotencyKey: key, KeyOwner: owner})
		require.NoError(t, err)
		repeated, err := admin.CreateInvoice(ctx, &pb.CreateInvoiceRequest{IdempotencyKey: key, KeyOwner: owner, AmountMsat: amount})
		require.NoError(t, err)
		for _, found := range []*pb.Invoice{own.Invoice, read.Invoice, repeated.Invoice} {
			require.Equal(t, made.Invoice.PaymentHash, found.PaymentHash)
		}
		if owner != "invoice" {
			_, err = c.Keysend(ctx, &pb.KeysendRequest{IdempotencyKey: key, NodeId: stranger, AmountMsat: amount})
			require.Equal(t, "no_route", Detail(err).GetCode(), "%v", err)
		}
	}

	_, err := clients["a"].CreateInvoice(ctx, &pb.CreateInvoiceRequest{IdempotencyKey: key, KeyOwner: "b"})
	require.Equal(t, "forbidden", Detail(err).GetCode())
	for _, forged := range []string{op.OwnedKey("b", "k"), "\x00" + op.OwnedKey("b", "k"), key + "k"} {
		for _, c := range clients {
			_, err := c.CreateInvoice(ctx, &pb.CreateInvoiceRequest{IdempotencyKey: forged})
			require.Equal(t, "idempotency_key", Detail(err).GetField())
		}
	}
}

func TestARotatedTokenKeepsItsKeysAndEndsItsFormerSecret(t *testing.T) {
	url, _ := serve(t)
	ctx, admin := t.Context(), NewClient(url, token, nil)
	invoice := func(secret string) string {
		made, err := NewClient(url, secret, nil).CreateInvoice(ctx, &pb.CreateInvoiceRequest{IdempotencyKey: "order"})
		return made.GetInvoice().GetPaymentHash() + Detail(err).GetCode()
	}
	rotate := func(r *pb.RotateTokenRequest) string {
		r.Name = "shop"
		rotated, err := admin.RotateToken(ctx, r)
		require.NoError(t, err)
		return rotated.Secret
	}
	first := unlimitedToken(t, admin, "shop", "invoice")
	hash, second := invoice(first), rotate(&pb.RotateTokenRequest{GraceSeconds: 3600})
	require.Len(t, hash, 64)
	require.Equal(t, []string{hash, hash}, []string{invoice(first), invoice(second)})
	third := rotate(&pb.RotateTokenRequest{})
	require.Equal(t, []string{"unauthenticated", "unauthenticated", hash}, []string{invoice(first), invoice(second), invoice(third)})

	_, err := admin.RevokeToken(ctx, &pb.RevokeTokenRequest{Name: "shop"})
	require.NoError(t, err)
	fourth := rotate(&pb.RotateTokenRequest{GraceSeconds: 3600})
	require.Equal(t, []string{"unauthenticated", hash}, []string{invoice(third), invoice(fourth)}, "a grace revives no revoked secret")
	require.Equal(t, "forbidden", invoice(rotate(&pb.RotateTokenRequest{Methods: []string{"GetInfo"}})))

	for field, body := range map[string]string{
		"name": `{"name":"none"}`, "methods": `{"name":"shop","unlimited":true}`, "grace_seconds": `{"name":"shop","grace_seconds":999999}`,
		"daily_limit_msat": `{"name":"shop","methods":["Withdraw"]}`,
	} {
		status, _, answer := post(t, url, "Bearer "+token, "RotateToken", body)
		require.NotEqual(t, http.StatusOK, status)
		require.Contains(t, answer["message"], field)
	}
}

func TestOneKeyAndRequestSpendUnderOneTokenOnly(t *testing.T) {
	url, _ := serve(t)
	ctx, admin := t.Context(), NewClient(url, token, nil)
	clients := map[string]Client{"admin": admin}
	for _, name := range []string{"a", "b"} {
		clients[name] = NewClient(url, unlimitedToken(t, admin, name, "Keysend", "Withdraw", "OpenChannels"), nil)
	}
	address, err := admin.NewAddress(ctx, &pb.NewAddressRequest{})
	require.NoError(t, err)
	for method, call := range map[string]func(c Client, key string, amount int64) (any, error){
		"Keysend": func(c Client, key string, amount int64) (any, error) {
			return c.Keysend(ctx, &pb.KeysendRequest{IdempotencyKey: key, NodeId: stranger, AmountMsat: amount})
		},
		"Withdraw": func(c Client, key string, amount int64) (any, error) {
			return c.Withdraw(ctx, &pb.WithdrawRequest{IdempotencyKey: key, Address: address.Address, AmountSat: amount})
		},
		"OpenChannels": func(c Client, key string, amount int64) (any, error) {
			return c.OpenChannels(ctx, &pb.OpenChannelsRequest{IdempotencyKey: key, Channels: []*pb.NewChannel{{NodeId: stranger, CapacitySat: amount}}})
		},
	} {
		for _, order := range [][2]string{{"a", "b"}, {"a", "admin"}, {"admin", "a"}} {
			first, second, key := clients[order[0]], clients[order[1]], method+order[0]+order[1]
			code := func(c Client, amount int64) string {
				_, err := call(c, key, amount)
				return Detail(err).GetCode()
			}
			outcome := code(first, 500_000)
			require.NotContains(t, []string{"conflict", "invalid", "forbidden"}, outcome, key)
			_, err := call(second, key, 500_000)
			require.Equal(t, "conflict", Detail(err).GetCode(), key)
			require.ErrorContains(t, err, "token "+order[0])
			require.Equal(t, outcome, code(first, 500_000), "%s: the first token's repeat", key)
			require.Equal(t, outcome, code(second, 600_000), "%s: another request", key)
		}
	}
}

func TestATokenThatMayMakeNoMoreKeysStillFindsItsOwn(t *testing.T) {
	url, _ := serve(t)
	ctx, admin := t.Context(), NewClient(url, token, nil)
	create := func(c Client, key string) string {
		made, err := c.CreateInvoice(ctx, &pb.CreateInvoiceRequest{IdempotencyKey: key})
		require.NoError(t, err)
		return made.Invoice.PaymentHash
	}
	shop := NewClient(url, unlimitedToken(t, admin, "shop", "invoice"), nil)
	create(admin, "both")
	hashes := map[string]string{"both": create(shop, "both"), "the admin's": create(admin, "the admin's")}
	_, err := shop.GetInvoice(ctx, &pb.GetInvoiceRequest{IdempotencyKey: "the admin's"})
	require.Equal(t, "not_found", Detail(err).GetCode())

	rotated, err := admin.RotateToken(ctx, &pb.RotateTokenRequest{Name: "shop", Methods: []string{"GetInvoice"}})
	require.NoError(t, err)
	for key, hash := range hashes {
		found, err := NewClient(url, rotated.Secret, nil).GetInvoice(ctx, &pb.GetInvoiceRequest{IdempotencyKey: key})
		require.NoError(t, err)
		require.Equal(t, hash, found.Invoice.PaymentHash, key)
	}
}

func TestATokenThatOnlyMakesOffersHasKeysOfItsOwn(t *testing.T) {
	_, n := startHub(t)
	request := &pb.CreateOfferRequest{IdempotencyKey: "k"}
	require.NoError(t, ownKey(t.Context(), n, "shop", &op.Token{Methods: []string{"CreateOffer"}}, request))
	require.Equal(t, op.OwnedKey("shop", "k"), request.IdempotencyKey)
	require.ErrorContains(t, checkAdminOnly("shop", &pb.CreateOfferRequest{IdempotencyKey: "k", KeyOwner: "admin"}), "may not use another token's keys")
}

func TestTheLongestKeyAndOwnerFitAPageToken(t *testing.T) {
	url, _ := serve(t)
	ctx, admin := t.Context(), NewClient(url, token, nil)
	payer := NewClient(url, unlimitedToken(t, admin, strings.Repeat("n", maxTokenName), "Keysend"), nil)
	for _, letter := range []string{"a", "b"} {
		_, err := payer.Keysend(ctx, &pb.KeysendRequest{IdempotencyKey: strings.Repeat(letter, node.MaxKeyBytes), NodeId: stranger, AmountMsat: 1000})
		require.Equal(t, "no_route", Detail(err).GetCode())
	}
	first, err := admin.ListPayments(ctx, &pb.ListPaymentsRequest{PageSize: 1})
	require.NoError(t, err)
	second, err := admin.ListPayments(ctx, &pb.ListPaymentsRequest{PageToken: first.NextPageToken})
	require.NoError(t, err)
	require.Len(t, second.Payments, 1)
}
