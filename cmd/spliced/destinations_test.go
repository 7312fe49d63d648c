package main

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/address/v2/bech32"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/app/cli/clitest"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

const shopMetadata = `[["text/plain","Tea"]]`

var shopHash = fmt.Sprintf("%x", sha256.Sum256([]byte(shopMetadata)))

// shopServer serves LNURL-pay in front of a node.
func shopServer(t *testing.T, node api.Client) *httptest.Server {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/.well-known/lnurlp/shop" {
			fmt.Fprintf(w, `{"tag":"payRequest","callback":"http://%s/pay","minSendable":1000,"maxSendable":9000000,"metadata":%q}`, r.Host, shopMetadata)
			return
		}
		amount, _ := strconv.ParseInt(r.FormValue("amount"), 10, 64)
		made, err := node.CreateInvoice(r.Context(), &pb.CreateInvoiceRequest{AmountMsat: amount, DescriptionHash: shopHash})
		if err != nil {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		fmt.Fprintf(w, `{"pr":%q}`, made.GetInvoice().GetText())
	}))
	t.Cleanup(server.Close)
	return server
}

func TestAPhonePaysEachKindOfDestination(t *testing.T) {
	t.Parallel()
	v := newVillage(t)
	shop := shopServer(t, withToken(v.bob, v.bob.Text("token", "invoice")))
	host := shop.Listener.Addr().String()
	v.alice.Edit("spliced.toml", "[wallet]", fmt.Sprintf("[lnurl]\nprivate_hosts = [%q]\n[wallet]", host))
	v.open()
	address, onChain := "shop@"+host, "bitcoin:"+v.bob.Text("address")+"?amount=0.0005&label=Tea%20shop"
	code, err := bech32.EncodeFromBase256("lnurl", []byte(shop.URL+"/.well-known/lnurlp/shop"))
	require.NoError(t, err)
	require.Contains(t, v.hub.Refusal("pay", address, "1000sat").Message, "lnurl.private_hosts")
	require.Equal(t, "Tea", clitest.Answer[pb.ResolveLightningAddressResponse](v.alice, "resolve", address).Description)

	create := []string{"invoice", "create", "50000sat", "--key", "tea", "--description-hash"}
	invoice := clitest.Answer[pb.CreateInvoiceResponse](v.bob, append(create, shopHash)...).Invoice.Text
	require.Equal(t, shopHash, clitest.Answer[pb.DecodeInvoiceResponse](v.alice, "invoice", "decode", onChain+"&lightning="+invoice).DescriptionHash)
	require.Equal(t, "conflict", v.bob.Refusal(append(create, strings.Repeat("0", 64))...).Code)
	require.Equal(t, "description_hash", v.bob.Refusal(append(create, shopHash, "-m", "tea")...).Field)
	require.Contains(t, v.alice.Refusal("pay", "bitcoin:?amount=0.0001&lightning="+invoice).Message, "asks for 10000 sat")

	for key, args := range [][]string{{address, "1000sat"}, {address, "1000sat"}, {strings.ToUpper("lightning:" + code), "2000sat"}, {onChain + "&lightning=" + invoice}} {
		args = append([]string{"pay", "--key", fmt.Sprint(key)}, args...)
		v.Until("the payment is made", func() bool { return v.alice.Try(args...).Status == 0 })
		require.Contains(t, v.alice.Text(args...), "succeeded")
	}
	require.Len(t, clitest.Answer[pb.ListInvoicesResponse](v.bob, "invoice", "list", "--status", "paid").Invoices, 4)

	limited := withToken(v.alice, v.alice.Text("token", "create", "tips", "--methods", "PayLightningAddress", "--daily-limit", "1500sat", "--expires", "1d"))
	tip := func(key string) (code string) {
		v.Until("the tip has a final answer", func() bool {
			_, err := limited.PayLightningAddress(t.Context(), &pb.PayLightningAddressRequest{IdempotencyKey: key, Address: address, AmountMsat: 1_000_000})
			code = api.Detail(err).GetCode()
			return !api.Detail(err).GetRetryable()
		})
		return code
	}
	require.Equal(t, []string{"", "", "limit_exceeded"}, []string{tip("a"), tip("a"), tip("b")})

	require.Equal(t, "Tea shop", clitest.Answer[pb.DecodeDestinationResponse](v.alice, "decode", onChain).Label)
	require.Equal(t, "amount_sat", v.hub.Refusal("withdraw", onChain, "all").Field)
	require.EqualValues(t, 50_000, clitest.Answer[pb.WithdrawResponse](v.hub, "pay", onChain).AmountSat)
	channel := clitest.Answer[pb.ListChannelsResponse](v.alice, "channels").Channels[0].Alias
	require.Equal(t, "amount_sat", v.alice.Refusal("splice", "out", channel, "60000sat", onChain).Field)
	require.EqualValues(t, -50_000, clitest.Answer[pb.SpliceOutResponse](v.alice, "splice", "out", channel, "50000sat", onChain).Splice.AmountSat)

	signature := v.alice.Text("message", "sign", "-m", "my push token ")
	v.hub.Text("message", "verify", v.alice.ID, signature, "--message", "my push token ")
	require.Equal(t, "SIGNATURE", v.hub.Refusal("message", "verify", v.alice.ID, signature, "-m", "my push token").Field)
}
