package api

import (
	"context"
	"log/slog"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// serveWith serves n to some admin tokens, with a route that needs a token.
func serveWith(t *testing.T, n *node.Node, admins ...string) string {
	listener, err := Listen("127.0.0.1:0", nil)
	require.NoError(t, err)
	route := Route{Pattern: "GET /metrics", Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})}
	server := NewServer(t.Context(), n, admins, slog.New(slog.DiscardHandler), route)
	go server.Serve(listener) //nolint:errcheck // It ends with Close.
	t.Cleanup(func() { server.Close() })
	return "http://" + listener.Addr().String()
}

func scrape(t *testing.T, url, secret string) int {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url+"/metrics", nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+secret)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	return response.StatusCode
}

func unlimitedToken(t *testing.T, admin Client, name string, methods ...string) string {
	made, err := admin.CreateToken(t.Context(), &pb.CreateTokenRequest{Name: name, Methods: methods, Unlimited: true})
	require.NoError(t, err)
	return made.Secret
}

func TestANamedTokenCallsOnlyItsMethods(t *testing.T) {
	_, n := startHub(t)
	url := serveWith(t, n, token)
	admin := NewClient(url, token, nil)
	payer := unlimitedToken(t, admin, "payer", "Keysend", "GetPayment")
	for i := range Methods().Len() {
		if method := Methods().Get(i); !method.IsStreamingServer() {
			status, _, _ := post(t, url, "Bearer "+payer, string(method.Name()), "{}")
			require.Equal(t, method.Name() != "Keysend" && method.Name() != "GetPayment", status == http.StatusForbidden, method.Name())
		}
	}
	backup, err := NewClient(url, payer, nil).Backup(t.Context(), &pb.BackupRequest{})
	require.NoError(t, err)
	require.False(t, backup.Receive())
	require.Equal(t, "forbidden", Detail(backup.Err()).Code)
	require.Equal(t, http.StatusForbidden, scrape(t, url, payer))
	require.Equal(t, http.StatusOK, scrape(t, url, unlimitedToken(t, admin, "reader", "read-only")))
	require.Equal(t, http.StatusUnauthorized, scrape(t, url, strings.Replace(payer, "payer", "reader", 1)))
}

func TestANamedTokenInTheFileIsNotTakenForTheAdminToken(t *testing.T) {
	dir := config.Dir(t.TempDir())
	require.NoError(t, os.WriteFile(dir.Path("token"), []byte(issuer(token).secret(op.CheckToken{Name: "pay_outs-2"})), 0o600))
	_, err := dir.AdminTokens()
	require.ErrorContains(t, err, "holds the pay_outs-2 token")
	_, err = dir.ScopedToken(config.ReadOnly)
	require.ErrorContains(t, err, "holds the pay_outs-2 token")
}

func TestUnsafeTokensAreNotCreated(t *testing.T) {
	url, _ := serve(t)
	for want, request := range map[string]*pb.CreateTokenRequest{
		"built-in":                {Name: "admin", Methods: []string{"GetInfo"}},
		"lower-case":              {Name: "a.b", Methods: []string{"GetInfo"}},
		"methods: is required":    {Name: "a"},
		"neither a method":        {Name: "a", Methods: []string{"GetRich"}},
		"only the admin token":    {Name: "a", Methods: []string{"CreateToken"}, Unlimited: true},
		"only an unlimited token": {Name: "a", Methods: []string{"BumpTransaction"}, DailyLimitMsat: 1},
		"required for Withdraw":   {Name: "a", Methods: []string{"Withdraw"}},
		"daily_limit_msat: must":  {Name: "a", Methods: []string{"Withdraw"}, DailyLimitMsat: -1},
		"has passed":              {Name: "a", Methods: []string{"GetInfo"}, ExpiresAt: timestamppb.New(time.Unix(0, 0))},
	} {
		_, err := NewClient(url, token, nil).CreateToken(t.Context(), request)
		require.ErrorContains(t, err, want)
	}
}

func TestRevokingATokenEndsItsStreams(t *testing.T) {
	url, _ := serve(t)
	admin := NewClient(url, token, nil)
	events, err := NewClient(url, unlimitedToken(t, admin, "reader", "read-only"), nil).SubscribeEvents(t.Context(), &pb.SubscribeEventsRequest{})
	require.NoError(t, err)
	require.True(t, events.Receive())
	_, err = admin.RevokeToken(t.Context(), &pb.RevokeTokenRequest{Name: "reader"})
	require.NoError(t, err)
	for events.Receive() {
	}
	require.Equal(t, "unauthenticated", Detail(events.Err()).Code)
}

func TestANamedTokenEndsWithTheAdminTokenThatMadeIt(t *testing.T) {
	const stolen = "the-old-admin-token"
	_, n := startHub(t)
	during, after := serveWith(t, n, token, stolen), serveWith(t, n, token)
	thief := unlimitedToken(t, NewClient(during, stolen, nil), "a", "read-only")
	honest := unlimitedToken(t, NewClient(during, token, nil), "b", "read-only")
	require.Equal(t, http.StatusOK, scrape(t, during, thief))
	require.Equal(t, http.StatusUnauthorized, scrape(t, after, thief))
	listed, err := NewClient(after, honest, nil).ListTokens(t.Context(), &pb.ListTokensRequest{})
	require.NoError(t, err)
	require.Equal(t, []string{"revoked", "active"}, each(listed.Tokens, func(t **pb.Token) string { return StatusName((*t).Status) }))
}

func TestOnlyNamedTokensNeedTheControlGroup(t *testing.T) {
	host, n := startHub(t)
	url := serveWith(t, n, token)
	admin := NewClient(url, token, nil)
	named := NewClient(url, unlimitedToken(t, admin, "shop", "invoice"), nil)
	held, err := named.CreateInvoice(t.Context(), &pb.CreateInvoiceRequest{AmountMsat: 1000})
	require.NoError(t, err)
	host.Remove(replica.GroupID{Index: group.Control})

	brief, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	request := &pb.CancelInvoiceRequest{PaymentHash: held.Invoice.PaymentHash}
	_, err = named.CancelInvoice(brief, request)
	require.Equal(t, "no_answer", Detail(err).GetCode())
	_, err = admin.CancelInvoice(t.Context(), request)
	require.NoError(t, err)
}

func TestARefusalNamesTheFieldThatIsAtFault(t *testing.T) {
	_, n := startHub(t)
	url := serveWith(t, n, token)
	admin, methods := NewClient(url, token, nil), []string{"CreateInvoice", "NewAddress", "OpenChannels"}
	limited, err := admin.CreateToken(t.Context(), &pb.CreateTokenRequest{Name: "limited", Methods: methods, DailyLimitMsat: 1e9})
	require.NoError(t, err)
	for _, secret := range []string{limited.Secret, unlimitedToken(t, admin, "unlimited", methods...)} {
		for _, c := range []struct{ method, body, field string }{
			{"CreateInvoice", `{"amount_msat":1000,"buy_channel":{}}`, "buy_channel"},
			{"NewAddress", `{"swap_in":true}`, "swap_in"},
			{"OpenChannels", `{"channels":[{},{"push_msat":1}]}`, "channels[1].push_msat"},
			{"OpenChannels", `{"fee_rate_sat_per_vbyte":2}`, "fee_rate_sat_per_vbyte"},
			{"OpenChannels", `{"all":true}`, "all"},
		} {
			status, _, answer := post(t, url, "Bearer "+secret, c.method, c.body)
			require.Equal(t, http.StatusForbidden, status)
			require.Equal(t, c.field, answer["details"].([]any)[0].(map[string]any)["debug"].(map[string]any)["field"])
		}
	}
}

func TestOnlyATokenThatMayPayAnAddressHasAQuoteAskIt(t *testing.T) {
	url, _ := serve(t)
	admin := NewClient(url, token, nil)
	quote := func(secret, code string) string {
		_, err := NewClient(url, secret, nil).QuotePayment(t.Context(), &pb.QuotePaymentRequest{All: true, Invoice: code})
		return Detail(err).GetCode()
	}
	payer := unlimitedToken(t, admin, "payer", "QuotePayment", "PayLightningAddress")
	require.Equal(t, "unsupported", quote(payer, "me@shop.example"), "it passes, and then a hub has no such quote")
	require.Equal(t, "forbidden", quote(payer, "lno1qqs"))
	require.Equal(t, "forbidden", quote(config.ReadOnly.Token(token), "me@shop.example"))
}
