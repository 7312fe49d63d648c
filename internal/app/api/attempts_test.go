package api

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/refusal"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func TestEveryReportOfAFailureCarriesItsAttemptToken(t *testing.T) {
	url, _ := serve(t)
	client, ctx := NewClient(url, token, nil), t.Context()
	_, err := client.Keysend(ctx, &pb.KeysendRequest{IdempotencyKey: "k", NodeId: stranger, AmountMsat: 1000, AttemptToken: "first"})
	next := Detail(err).GetAttemptToken()
	require.NotEmpty(t, next, err)

	found, err := client.GetPayment(ctx, &pb.GetPaymentRequest{IdempotencyKey: "k"})
	require.NoError(t, err)
	require.Equal(t, next, found.Payment.Failure.AttemptToken)
	events, err := client.SubscribeEvents(ctx, &pb.SubscribeEventsRequest{FromStart: true})
	require.NoError(t, err)
	for events.Receive() {
		for _, e := range events.Msg().Events {
			if failure := e.GetPayment().GetFailure(); failure != nil {
				require.Equal(t, next, failure.AttemptToken)
				return
			}
		}
	}
	t.Fatal(events.Err())
}

func TestAStaleOrMalformedAttemptTokenHasItsOwnAnswer(t *testing.T) {
	url, _ := serve(t)
	address := newAddress(t, NewClient(url, token, nil))
	withdraw := func(attempt string) http.Header {
		_, header, _ := post(t, url, "Bearer "+token, "Withdraw", `{"idempotency_key":"k","address":"`+address+`","amount_sat":9000,"attempt_token":"`+attempt+`"}`)
		return header
	}
	require.Equal(t, "insufficient_funds", withdraw("first").Get("Spliced-Code"))
	stale := withdraw("first")
	require.Equal(t, "stale_attempt", stale.Get("Spliced-Code"))
	require.Equal(t, "insufficient_funds", withdraw(stale.Get("Spliced-Attempt-Token")).Get("Spliced-Code"))
	for _, malformed := range []string{"1", "second", "after-", "after-0", "after--1", "after-01", "after-zzzzzzzzzzzzzzzz"} {
		require.Equal(t, "invalid", withdraw(malformed).Get("Spliced-Code"), malformed)
	}
}

// refuser stands for a node whose count of refusals is known. Each call takes a second.
type refuser struct {
	Client
	refusals   uint64
	refusedAgo time.Duration
	tokens     []string
}

func (r *refuser) Withdraw(_ context.Context, request *pb.WithdrawRequest) (*pb.WithdrawResponse, error) {
	time.Sleep(time.Second)
	r.tokens = append(r.tokens, request.AttemptToken)
	failure := &op.Error{Code: op.Busy, Refusals: r.refusals + 1}
	if request.AttemptToken != refusal.Token(r.refusals) {
		failure.Code, failure.RefusedAgo = op.StaleAttempt, r.refusedAgo
	}
	r.refusals++
	return nil, wireError(failure)
}

func TestAClientReplacesAStaleTokenOnlyIfTheRefusalIsOlderThanItsCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &refuser{refusals: 5, refusedAgo: time.Minute}
		client, request := WithAttemptTokens(node), &pb.WithdrawRequest{IdempotencyKey: "k"}
		withdraw := func(want op.Code, tokens ...string) {
			node.tokens = nil
			_, err := client.Withdraw(t.Context(), request)
			require.EqualValues(t, want, Detail(err).Code)
			require.Equal(t, tokens, node.tokens)
		}
		withdraw(op.Busy, "first", refusal.Token(6))
		withdraw(op.Busy, refusal.Token(7))
		node.refusals, node.refusedAgo = 20, time.Second/2
		withdraw(op.Unavailable, refusal.Token(8))
		withdraw(op.Busy, refusal.Token(21))
		request.AttemptToken = "first"
		withdraw(op.StaleAttempt, "first")
	})
}

func TestACallWithNoKeyIsNeverStale(t *testing.T) {
	ctx, err := withAttempt(t.Context(), &pb.RunSettlementRequest{AttemptToken: refusal.Token(7)})
	require.Nil(t, err)
	_, named := refusal.Attempt(ctx)
	require.False(t, named)
}
