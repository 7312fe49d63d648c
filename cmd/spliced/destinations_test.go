package main

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/btcsuite/btcd/address/v2/bech32"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/bolt/bolt12"
	"harborlane.example/spliced/internal/crypto/curve"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

const shopMetadata = `[["text/plain","Tea"]]`

var shopHash = fmt.Sprintf("%x", sha256.Sum256([]byte(shopMetadata)))

// shopServer serves LNURL-pay in front of a node, and passes on the invoices that it is given for a voucher.
func shopServer(t *testing.T, node api.Client, vouchers chan<- string) *httptest.Server {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/.well-known/lnurlp/shop" {
			fmt.Fprintf(w, `{"tag":"payRequest","callback":"http://%s/pay","minSendable":1000,"maxSendable":9000000,"commentAllowed":20,"metadata":%q}`, r.Host, shopMetadata)
			return
		}
		switch r.URL.Path {
		case "/voucher":
			fmt.Fprintf(w, `{"tag":"withdrawRequest","callback":"http://%s/redeem","k1":"1","maxWithdrawable":7000,"defaultDescription":"Gift"}`, r.Host)
			return
		case "/redeem":
			vouchers <- r.FormValue("pr")
			fmt.Fprint(w, `{"status":"OK"}`)
			return
		}
		amount, _ := strconv.ParseInt(r.FormValue("amount"), 10, 64)
		made, err := node.CreateInvoice(r.Context(), &pb.CreateInvoiceRequest{AmountMsat: amount, DescriptionHash: shopHash})
		if err != nil {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		fmt.Fprintf(w, `{"pr":%q,"successAction":{"tag":"message","message":"Noted: %s"}}`, made.GetInvoice().GetText(), r.FormValue("comment"))
	}))
	t.Cleanup(server.Close)
	return server
}

func TestAPhonePaysEachKindOfDestination(t *testing.T) {
	t.Parallel()
	v := newVillage(t)
	vouchers := make(chan string, 100)
	shop := shopServer(t, withToken(v.bob, v.bob.Text("token", "invoice")), vouchers)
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

	commented := []string{"pay", address, "1000sat", "--comment", "no sugar", "--key", "commented"}
	v.Until("the payment is made", func() bool { return v.alice.Try(commented...).Status == 0 })
	require.Contains(t, v.alice.Text(commented...), "Noted: no sugar")
	require.Equal(t, "unsupported", v.alice.Refusal("pay", "lnurlw://"+host+"/voucher", "1sat").Code)
	v.alice.Text("redeem", "lnurlw://"+host+"/voucher")
	require.Zero(t, v.bob.Insist("pay", <-vouchers).Status)
	for _, shown := range []string{`receipt +succeeded +7sat .*Gift`, `payment +succeeded .*` + address + ` +no sugar`, address + ` +Tea`} {
		require.Regexp(t, shown, v.alice.Text("history"))
	}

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
	printed := "https://pay.example/TEA?LIGHTNING=" + strings.ToUpper(code)
	require.Equal(t, strings.ToUpper(code), clitest.Answer[pb.DecodeDestinationResponse](v.alice, "decode", printed).LightningAddress)
	paid := clitest.Answer[pb.PayLightningAddressResponse](v.alice, "pay", printed, "1000sat").Payment
	require.EqualValues(t, 1_000_000, paid.DeliveredMsat)
	require.Eventually(t, func() bool {
		return clitest.Answer[pb.GetInvoiceResponse](v.bob, "invoice", "show", paid.PaymentHash, "--check-final").Final
	}, time.Minute, 10*time.Millisecond)
	require.Equal(t, invoice, clitest.Answer[pb.DecodeDestinationResponse](v.alice, "decode", "\uFEFFlightning:"+invoice).Invoice)
	require.Equal(t, "invalid", v.alice.Refusal("decode", "lightning:bitcoin:?lightning="+invoice).Code)
	require.Equal(t, "a b", clitest.Answer[pb.DecodeDestinationResponse](v.alice, "decode", onChain+"&message=a%0A%E2%80%AEb").Description)
	for _, other := range []string{v.alice.ID + "@127.0.0.1:9735", "₿alice@example.com", "lni1qqs", "bitcoin:?sp=sp1qqs"} {
		for _, args := range [][]string{{"decode", other}, {"pay", other, "1000sat"}, {"invoice", "decode", other}, {"withdraw", other, "1000sat"}} {
			require.Equal(t, "unsupported", v.alice.Refusal(args...).Code, args)
		}
	}
	for _, broken := range []string{"lno1qqs", "bitcoin:?lno=lno1qqs"} {
		require.Equal(t, "invalid", v.alice.Refusal("decode", broken).Code)
		require.Equal(t, "invalid", v.alice.Refusal("pay", broken, "1000sat").Code)
		require.Equal(t, "unsupported", v.alice.Refusal("invoice", "decode", broken).Code)
	}
	require.Empty(t, clitest.Answer[pb.DecodeDestinationResponse](v.alice, "decode", onChain+"&lno=lno1qqs").Offer, "the address can still be paid")
	for expires, shown := range map[time.Time]bool{time.Now().Add(-time.Hour): false, time.Now().Add(time.Hour): true} {
		offer, err := bolt12.NewOffer(bolt12.OfferTerms{Chains: []chainhash.Hash{*chaincfg.RegressionNetParams.GenesisHash}, IssuerID: curve.Public(curve.Scalar{1}), Expires: expires})
		require.NoError(t, err)
		require.Equal(t, shown, clitest.Answer[pb.DecodeDestinationResponse](v.alice, "decode", onChain+"&lno="+offer.String()).Offer != "")
		require.NotEmpty(t, clitest.Answer[pb.DecodeDestinationResponse](v.alice, "decode", "bitcoin:?lno="+offer.String()).Offer)
	}
	require.Equal(t, "amount_sat", v.hub.Refusal("withdraw", onChain, "all").Field)
	require.EqualValues(t, 50_000, clitest.Answer[pb.WithdrawResponse](v.hub, "pay", onChain).AmountSat)
	channel := clitest.Answer[pb.ListChannelsResponse](v.alice, "channels").Channels[0].Alias
	require.Equal(t, "amount_sat", v.alice.Refusal("splice", "out", channel, "60000sat", onChain).Field)
	require.EqualValues(t, -50_000, clitest.Answer[pb.SpliceOutResponse](v.alice, "splice", "out", channel, "50000sat", onChain).Splice.AmountSat)

	signature := v.alice.Text("message", "sign", "-m", "my push token ")
	v.hub.Text("message", "verify", v.alice.ID, signature, "--message", "my push token ")
	require.Equal(t, "SIGNATURE", v.hub.Refusal("message", "verify", v.alice.ID, signature, "-m", "my push token").Field)
}

func TestAPhoneIsEmptied(t *testing.T) {
	t.Parallel()
	v := newVillage(t)
	v.open()
	open := clitest.Answer[pb.CreateInvoiceResponse](v.bob, "invoice", "create").Invoice.Text
	all := []string{"pay", open, "all", "--key", "all"}
	require.Zero(t, v.alice.Insist(all...).Status)
	require.Contains(t, v.alice.Text(all...), "succeeded", "a repeat is for the same amount")
	left := clitest.Answer[pb.GetBalanceResponse](v.alice, "balance")
	require.LessOrEqual(t, left.Channels.SpendableMsat, int64(1), "rounding the fee may leave that")
	require.Positive(t, left.Channels.ReserveMsat)

	channel, address := clitest.Answer[pb.ListChannelsResponse](v.alice, "channels").Channels[0].Alias, v.bob.Text("address")
	_, err := withToken(v.alice, v.alice.Text("token", "create", "closer", "--methods", "CloseChannel", "--daily-limit", "none", "--expires", "1d")).
		CloseChannel(t.Context(), &pb.CloseChannelRequest{Channel: channel, Address: address})
	require.Equal(t, []string{"forbidden", "address"}, []string{api.Detail(err).GetCode(), api.Detail(err).GetField()})
	v.alice.Text("close", channel, address)
	v.Until("the close is signed", func() bool { return v.alice.Channel(channel).ClosingTxid != "" })
	v.Broadcast(v.alice.Channel(channel).ClosingTxid)
	v.Mine(3, v.alice, v.bob)
	require.Equal(t, left.TotalMsat/1000, clitest.Answer[pb.GetWalletResponse](v.bob, "wallet").Balance.SpendableSat)
	require.Zero(t, clitest.Answer[pb.GetBalanceResponse](v.alice, "balance").TotalMsat)
}
