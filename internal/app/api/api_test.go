package api

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/simchain"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

const token = "a-token-for-the-tests"

var stranger = keys.NewRing(keys.Seed{9}).NodeID().String()

// serve starts a hub of one machine, and returns the URL of its API.
func serve(t *testing.T) (string, *node.Node) {
	_, n := startHub(t)
	url, _ := listen(t.Context(), t, n)
	return url, n
}

func startHub(t *testing.T) (*replica.Host, *node.Node) { return startHubIn(t, t.TempDir()) }

func startHubIn(t *testing.T, dir string) (*replica.Host, *node.Node) {
	host, err := replica.Open(replica.Config{Dir: dir, Workers: 1})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, host.Close()) })
	n, err := node.Start(node.Config{
		Ring: keys.NewRing(keys.Seed{1}), Params: &chaincfg.RegressionNetParams, Host: host,
		Chain: simchain.New(time.Now()).Source(), Shards: 4, Coordinator: true,
	})
	require.NoError(t, err)
	t.Cleanup(n.Close)
	return host, n
}

// listen serves n's API, with a public /healthz, until stop ends.
func listen(stop context.Context, t *testing.T, n *node.Node, adjust ...func(*http.Server)) (string, *front) {
	listener, err := Listen("127.0.0.1:0", nil)
	require.NoError(t, err)
	health := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	server := NewServer(stop, n, []string{token}, slog.New(slog.DiscardHandler), Route{Pattern: "GET /healthz", Handler: health, Public: true})
	for _, f := range adjust {
		f(server)
	}
	go server.Serve(listener) //nolint:errcheck // It ends with Close.
	t.Cleanup(func() { server.Close() })
	return "http://" + listener.Addr().String(), server.Handler.(*front)
}

// post calls a method as curl would, over HTTP/1.1.
func post(t *testing.T, url, authorization, method, body string) (status int, header http.Header, answer map[string]any) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url+"/spliced.v1.NodeService/"+method, strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Authorization", authorization)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	raw, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(raw, &answer), string(raw))
	return response.StatusCode, response.Header, answer
}

func TestEveryProtocolAnswersAndCarriesErrors(t *testing.T) {
	url, n := serve(t)
	for name, options := range map[string][]connect.ClientOption{
		"connect": nil, "json": {connect.WithProtoJSON()}, "grpc": {connect.WithGRPC()}, "grpc-web": {connect.WithGRPCWeb()},
	} {
		client := NewClient(url, token, nil, options...)
		info, err := client.GetInfo(t.Context(), &pb.GetInfoRequest{})
		require.NoError(t, err, name)
		require.Equal(t, n.ID().String(), info.NodeId)

		made, err := client.CreateInvoice(t.Context(), &pb.CreateInvoiceRequest{AmountMsat: 1500, Description: name})
		require.NoError(t, err, name)
		found, err := client.GetInvoice(t.Context(), &pb.GetInvoiceRequest{PaymentHash: made.Invoice.PaymentHash})
		require.NoError(t, err, name)
		require.True(t, proto.Equal(made.Invoice, found.Invoice), name)

		_, err = client.Withdraw(t.Context(), &pb.WithdrawRequest{IdempotencyKey: name, Address: newAddress(t, client), AmountSat: 10_000, FeeRateSatPerVbyte: math.NaN()})
		require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err), name)
		require.Equal(t, "fee_rate_sat_per_vbyte", Detail(err).Field, name)
	}
}

func newAddress(t *testing.T, client Client) string {
	answer, err := client.NewAddress(t.Context(), &pb.NewAddressRequest{})
	require.NoError(t, err)
	return answer.Address
}

func TestJSONNamesItsUnitsAndShowsZeros(t *testing.T) {
	url, _ := serve(t)
	for _, body := range []string{"{}", "", "\ufeff{}\r\n"} {
		status, _, answer := post(t, url, "bearer "+token, "GetBalance", body)
		require.Equal(t, http.StatusOK, status)
		require.Equal(t, map[string]any{"spendable_sat": "0", "pending_sat": "0", "incoming_sat": "0", "swap_in_waiting_sat": "0", "swap_in_reason": "", "reserved_sat": "0", "anchor_reserve_sat": "0"}, answer["wallet"])
	}
}

func TestEveryMethodNeedsTheToken(t *testing.T) {
	url, _ := serve(t)
	methods := pb.File_spliced_v1_service_proto.Services().Get(0).Methods()
	for i := range methods.Len() {
		for _, authorization := range []string{"", "Bearer", "Bearer wrong", token, "Basic " + token, "Bearer " + token + "x"} {
			if methods.Get(i).IsStreamingServer() {
				continue // TestStreamsAreGuarded has these
			}
			status, header, _ := post(t, url, authorization, string(methods.Get(i).Name()), "{}")
			require.Equal(t, http.StatusUnauthorized, status)
			require.Equal(t, "unauthenticated", header.Get("Spliced-Code"))
		}
	}
	_, err := NewClient(url, "wrong", nil, connect.WithGRPC()).GetInfo(t.Context(), &pb.GetInfoRequest{})
	require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(err))
}

func TestBadFieldsAreNamed(t *testing.T) {
	url, n := serve(t)
	fill := strings.NewReplacer("$PEER", stranger, "$SELF", n.ID().String(), "$ADDRESS", newAddress(t, NewClient(url, token, nil)),
		"$ALIAS", ln.ShardAlias(1, 7).String(), "$HASH", strings.Repeat("ab", 32), "$LONG", strings.Repeat("x", 700))
	for i, c := range []struct{ method, body, code, field string }{
		{"Withdraw", `{"address":"$ADDRESS","amount_sat":5000}`, "invalid", "idempotency_key"},
		{"OpenChannels", `{"channels":[{"node_id":"$PEER","capacity_sat":50000}]}`, "invalid", "idempotency_key"},
		{"Keysend", `{"node_id":"$PEER","amount_msat":1}`, "invalid", "idempotency_key"},
		{"SpliceIn", `{"channel":"$ALIAS","amount_sat":5000}`, "invalid", "idempotency_key"},
		{"SpliceOut", `{"channel":"$ALIAS","amount_sat":5000}`, "invalid", "idempotency_key"},
		{"Withdraw", `{$KEY,"address":"$ADDRESS","amount":5000}`, "invalid", "amount"},
		{"Withdraw", `{$KEY,"address":"$ADDRESS","amountSat":"lots"}`, "invalid", "amount_sat"},
		{"Withdraw", `{$KEY,"address":"$ADDRESS","amount_sat":1.5}`, "invalid", "amount_sat"},
		{"Withdraw", `{$KEY,"address":"$ADDRESS","amount_sat":100}`, "invalid", "amount_sat"},
		{"Withdraw", `{$KEY,"address":"$ADDRESS","amount_sat":"9223372036854775807"}`, "invalid", "amount_sat"},
		{"Withdraw", `{$KEY,"address":"$ADDRESS","amount_sat":5000,"fee_rate_sat_per_vbyte":0.001}`, "invalid", "fee_rate_sat_per_vbyte"},
		{"Withdraw", `{"address":"$ADDRESS","amount_sat":5000,"idempotency_key":"$LONG"}`, "invalid", "idempotency_key"},
		{"Withdraw", `{$KEY,"address":"bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8f3t4","amount_sat":5000}`, "invalid", "address"},
		{"Withdraw", `{$KEY,"address":"$PEER","amount_sat":5000}`, "invalid", "address"},
		{"Withdraw", `[1]`, "invalid", ""},
		{"SetForeground", `{}`, "invalid", "foreground"},
		{"SpliceIn", `{"idempotency_key":"k","amount_sat":5000,"mode":"SPLICE_MODE_JOIN","fee_rate_sat_per_vbyte":2}`, "invalid", "fee_rate_sat_per_vbyte"},
		{"DisconnectPeer", `{"node_id":"02ab"}`, "invalid", "node_id"},
		{"DisconnectPeer", `{"node_id":"$SELF"}`, "invalid", "node_id"},
		{"DisconnectPeer", `{"node_id":"05$HASH"}`, "invalid", "node_id"},
		{"ConnectPeer", `{"node_id":"$PEER"}`, "invalid", "addresses"},
		{"OpenChannels", `{$KEY}`, "invalid", "channels"},
		{"OpenChannels", `{$KEY,"channels":[{"node_id":"$PEER","capacity_sat":50000},{"node_id":"$PEER"}]}`, "invalid", "channels[1].capacity_sat"},
		{"OpenChannels", `{$KEY,"channels":[{"node_id":"$PEER","capacity_sat":50000,"push_msat":50000001}]}`, "invalid", "channels[0].push_msat"},
		{"OpenChannels", `{$KEY,"channels":[{"node":"$PEER"}]}`, "invalid", "channels"},
		{"ListChannels", `{"page_size":1001}`, "invalid", "page_size"},
		{"ListChannels", `{"page_token":"next"}`, "invalid", "page_token"},
		{"ListPayments", `{"page_size":-1}`, "invalid", "page_size"},
		{"ListInvoices", `{"page_token":"a b"}`, "invalid", "page_token"},
		{"ListSettlements", `{"page_token":"x"}`, "invalid", "page_token"},
		{"QuoteSplice", `{}`, "invalid", "splice_in"},
		{"QuoteSplice", `{"splice_out":{"channel":"$ALIAS","amount_sat":5000}}`, "not_found", "channel"},
		{"GetChannel", `{"channel":"first"}`, "invalid", "channel"},
		{"GetChannel", `{"channel":"$ALIAS"}`, "not_found", "channel"},
		{"CloseChannel", `{"channel":"$HASH"}`, "not_found", "channel"},
		{"SetChannelPolicy", `{"channel":"16000004x1x1","feePpm":1}`, "not_found", "channel"},
		{"SetChannelPolicy", `{"channel":"16000004x1x1","feePpm":10001}`, "invalid", "fee_ppm"},
		{"SetChannelPolicy", `{"channel":"16000004x1x1","baseFeeMsat":-1}`, "invalid", "base_fee_msat"},
		{"SetChannelPolicy", `{"channel":"16000004x1x1","expiryDeltaBlocks":65600}`, "invalid", "expiry_delta_blocks"},
		{"SetChannelPolicy", `{"channel":"16000004x1x1","feePpm":0,"useDefault":true}`, "invalid", "use_default"},
		{"CloseChannel", `{"channel":"16000004x1x1"}`, "not_found", "channel"},
		{"CreateInvoice", `{"amount_msat":-1}`, "invalid", "amount_msat"},
		{"CreateInvoice", `{"description":"$LONG"}`, "invalid", "description"},
		{"CreateInvoice", `{"expiry_seconds":4000000000}`, "invalid", "expiry_seconds"},
		{"SettleInvoice", `{"preimage":"zz"}`, "invalid", "preimage"},
		{"PayInvoice", `{"invoice":"lnbcrt1nonsense"}`, "invalid", "invoice"},
		{"Keysend", `{$KEY,"node_id":"$PEER"}`, "invalid", "amount_msat"},
		{"Keysend", `{$KEY,"node_id":"$PEER","amount_msat":1,"hints":[{"node_id":"$PEER"}]}`, "invalid", "hints[0].alias"},
		{"GetPayment", `{}`, "invalid", "payment_hash"},
		{"SpliceIn", `{$KEY,"channel":"$ALIAS","amount_sat":-5000}`, "invalid", "amount_sat"},
		{"SpliceOut", `{$KEY,"channel":"$ALIAS","amount_sat":-5000}`, "invalid", "amount_sat"},
		{"SpliceOut", `{$KEY,"channel":"$ALIAS","amount_sat":5000,"mode":7}`, "invalid", "mode"},
		{"SpliceOut", `{$KEY,"channel":"$ALIAS","amount_sat":5000,"address":"1BvBMSEYstWetqTFn5Au4m4GFg7xJaNVN2"}`, "invalid", "address"},
		{"BumpSplice", `{"channel":"$ALIAS"}`, "invalid", "fee_rate_sat_per_vbyte"},
		{"BumpSettlement", `{"fee_rate_sat_per_vbyte":5}`, "invalid", "settlement_id"},
		{"GetSettlement", `{"settlement_id":12}`, "not_found", "settlement_id"},
	} {
		body := strings.Replace(fill.Replace(c.body), "$KEY", fmt.Sprintf(`"idempotency_key":"%d"`, i), 1)
		_, header, answer := post(t, url, "Bearer "+token, c.method, body)
		require.Equal(t, []string{c.code, "false"}, []string{header.Get("Spliced-Code"), header.Get("Spliced-Retryable")}, "%v: %v", c, answer)
		detail := answer["details"].([]any)[0].(map[string]any)["debug"].(map[string]any)
		field, _ := detail["field"].(string)
		require.Equal(t, c.field, field, "%v: %v", c, answer)
	}
}

func TestRequestsThatAreNotUnderstoodOrTooBigAreRefused(t *testing.T) {
	url, _ := serve(t)
	client := NewClient(url, token, nil, connect.WithGRPC())
	newer := &pb.CreateInvoiceRequest{}
	newer.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1))
	_, err := client.CreateInvoice(t.Context(), newer)
	require.ErrorContains(t, err, "no field number 99")

	_, err = client.CreateInvoice(t.Context(), &pb.CreateInvoiceRequest{Description: strings.Repeat("x", MaxRequestBytes)})
	require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(err))
	require.False(t, Detail(err).Retryable)
}

func TestFailedPaymentIsAFailedCall(t *testing.T) {
	url, _ := serve(t)
	client := NewClient(url, token, nil)
	_, err := client.Keysend(t.Context(), &pb.KeysendRequest{IdempotencyKey: "k", NodeId: stranger, AmountMsat: 1000})
	require.Equal(t, "no_route", Detail(err).Code)
	found, err := client.GetPayment(t.Context(), &pb.GetPaymentRequest{IdempotencyKey: "k"})
	require.NoError(t, err)
	require.Equal(t, pb.PaymentStatus_PAYMENT_STATUS_FAILED, found.Payment.Status)
	require.Empty(t, found.Payment.Preimage)
}

func TestEveryStatusHasItsEnumValue(t *testing.T) {
	for _, s := range []op.ChannelStatus{op.ChannelOpening, op.ChannelOpen, op.ChannelClosing, op.ChannelForceClosing, op.ChannelClosed} {
		require.EqualValues(t, s, StatusName(status[pb.ChannelStatus](s)))
	}
	for _, s := range []op.InvoiceStatus{op.InvoiceOpen, op.InvoiceHeld, op.InvoicePaid, op.InvoiceCancelled, op.InvoiceExpired, op.InvoiceReversed, op.InvoiceUnknown} {
		require.EqualValues(t, s, StatusName(status[pb.InvoiceStatus](s)))
	}
	for _, s := range []op.PaymentStatus{op.PaymentPending, op.PaymentSucceeded, op.PaymentFailed, op.PaymentUnknown} {
		require.EqualValues(t, s, StatusName(status[pb.PaymentStatus](s)))
	}
	for _, s := range []op.SpliceStatus{op.SpliceQueued, op.SpliceNegotiating, op.SplicePending, op.SpliceLocked, op.SpliceCancelled, op.SpliceFailed} {
		require.EqualValues(t, s, StatusName(status[pb.SpliceStatus](s)))
	}
	for _, s := range []op.SettlementStatus{op.SettlementRollCall, op.SettlementDrafting, op.SettlementCommitting, op.SettlementSigning,
		op.SettlementBroadcast, op.SettlementLocked, op.SettlementAbandoned} {
		require.EqualValues(t, s, StatusName(status[pb.SettlementStatus](s)))
	}
}

func TestAPeersBadBytesDoNotFailAListing(t *testing.T) {
	_, err := proto.Marshal(channelView(&op.Channel{CloseReason: "\xff"}))
	require.NoError(t, err)
}

func FuzzParseShortID(f *testing.F) {
	for _, seed := range []string{"16000001x2x3", " 1X1X1 ", "1x1", "16777216x0x0", "1x1x65536", "+1x1x1"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if id, ok := ln.ParseShortID(text); ok {
			again, _ := ln.ParseShortID(id.String())
			require.Equal(t, id, again)
		}
	})
}

func FuzzJSONRequest(f *testing.F) {
	for _, seed := range []string{`{"channels":[{"capacity_sat":"5"}]}`, `{"x\u0000":1}`, `{"channels":1,"channels":2}`, "{\"\xff\":1}", `null`} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		request := &pb.OpenChannelsRequest{}
		require.NoError(t, jsonCodec{}.Unmarshal(data, request))
		if err := decodingError(request); err != nil {
			require.Len(t, wireError(err).Details(), 1)
		}
	})
}

func TestAnotherNodesDescriptionIsMadeSafeToShow(t *testing.T) {
	// Its description is "a\n\u202eb\x1b", which this program would refuse to write.
	const invoice = "lnbcrt12345670p1p45n5sqsp5qgqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqpp5qyqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqq" +
		"dqvvy9w9q9wvgdsxqzpucqz059qyysgqm0kvqdwapct2clfy59qaldrdyqh9g7fq20afcu8w58h0ydq28f6jzkkfwnwdxj7f9lgscheu6ufvujeve00flfvhug3gqlrg5ej4jnsppx62jy"
	url, _ := serve(t)
	for method, field := range map[string]string{"DecodeInvoice": "invoice", "DecodeDestination": "destination"} {
		_, _, answer := post(t, url, "Bearer "+token, method, fmt.Sprintf(`{%q:%q}`, field, invoice))
		require.Equal(t, "a b\ufffd", answer["description"], answer)
	}
}
