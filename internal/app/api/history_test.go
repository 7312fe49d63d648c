package api

import (
	"fmt"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/bolt/keys"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func createInvoices(t *testing.T, n *node.Node, count int) (hashes []string) {
	for range count {
		made, err := n.CreateInvoice(t.Context(), &node.NewInvoice{})
		require.NoError(t, err)
		hashes = append(hashes, made.Hash.String())
	}
	return hashes
}

// subscribe returns a stream that has given its first message, or the failure.
func subscribe(t *testing.T, client Client, r *pb.SubscribeEventsRequest) (*connect.ServerStreamForClient[pb.SubscribeEventsResponse], *pb.Error) {
	stream, err := client.SubscribeEvents(t.Context(), r)
	require.NoError(t, err)
	if !stream.Receive() {
		return nil, Detail(stream.Err())
	}
	require.Empty(t, stream.Msg().Events)
	return stream, nil
}

func TestAStreamResumesFromItsCursor(t *testing.T) {
	url, n := serve(t)
	read := func(r *pb.SubscribeEventsRequest, then func(), count int) (hashes []string, cursor string) {
		stream, failure := subscribe(t, NewClient(url, token, nil), r)
		require.Nil(t, failure)
		then()
		for len(hashes) < count {
			require.True(t, stream.Receive(), stream.Err())
			for _, e := range stream.Msg().Events {
				hashes = append(hashes, e.GetInvoice().GetPaymentHash())
			}
		}
		return hashes, stream.Msg().Cursor
	}
	before := createInvoices(t, n, 5)
	var during []string
	got, cursor := read(&pb.SubscribeEventsRequest{}, func() { during = createInvoices(t, n, 20) }, 20)
	require.ElementsMatch(t, during, got)
	after := createInvoices(t, n, 20)
	got, _ = read(&pb.SubscribeEventsRequest{Cursor: cursor}, func() {}, 20)
	require.ElementsMatch(t, after, got)
	got, _ = read(&pb.SubscribeEventsRequest{FromStart: true}, func() {}, 45)
	require.ElementsMatch(t, slices.Concat(before, during, after), got)
}

func TestStreamsAreGuarded(t *testing.T) {
	url, _ := serve(t)
	_, failure := subscribe(t, NewClient(url, "wrong", nil), &pb.SubscribeEventsRequest{})
	require.Equal(t, "unauthenticated", failure.Code)

	client := NewClient(url, token, nil)
	for _, cursor := range []string{"?", "AAAAAAAAAAAA"} {
		_, failure = subscribe(t, client, &pb.SubscribeEventsRequest{Cursor: cursor})
		require.Equal(t, "cursor", failure.Field)
	}
	newer := &pb.SubscribeEventsRequest{}
	newer.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1))
	_, failure = subscribe(t, client, newer)
	require.Equal(t, "invalid", failure.Code)

	for range MaxStreams {
		_, failure = subscribe(t, client, &pb.SubscribeEventsRequest{})
		require.Nil(t, failure)
	}
	_, failure = subscribe(t, client, &pb.SubscribeEventsRequest{})
	require.Equal(t, "busy", failure.Code)
}

// everyPage follows a list to its end.
func everyPage(t *testing.T, size int32, page func(token string) (items []string, next string)) (all []string) {
	for token := ""; ; {
		items, next := page(token)
		require.LessOrEqual(t, len(items), int(size))
		if all, token = append(all, items...), next; next == "" {
			return all
		}
	}
}

func TestListsPageInOrderAcrossShards(t *testing.T) {
	url, n := serve(t)
	client := NewClient(url, token, nil)
	invoices := createInvoices(t, n, 40)
	var payments, peers []string
	for i := range 12 {
		id := keys.NewRing(keys.Seed{7, byte(i)}).NodeID().String()
		_, err := client.Keysend(t.Context(), &pb.KeysendRequest{IdempotencyKey: fmt.Sprint(i), NodeId: id, AmountMsat: 1000})
		require.Equal(t, "no_route", Detail(err).Code)
		// The node's own API is a port of this test's, on which no handshake succeeds.
		_, err = client.ConnectPeer(t.Context(), &pb.ConnectPeerRequest{NodeId: id, Addresses: []string{url[len("http://"):]}})
		require.NoError(t, err)
		payments, peers = append(payments, fmt.Sprint(i)), append(peers, id)
	}
	slices.Reverse(invoices)
	slices.Reverse(payments)
	slices.Sort(peers)
	for _, size := range []int32{1, 7, 12, MaxPageSize} {
		require.Equal(t, invoices, everyPage(t, size, func(token string) ([]string, string) {
			r, err := client.ListInvoices(t.Context(), &pb.ListInvoicesRequest{PageSize: size, PageToken: token})
			require.NoError(t, err)
			return each(r.Invoices, func(i **pb.Invoice) string { return (*i).PaymentHash }), r.NextPageToken
		}))
		require.Equal(t, payments, everyPage(t, size, func(token string) ([]string, string) {
			r, err := client.ListPayments(t.Context(), &pb.ListPaymentsRequest{PageSize: size, PageToken: token})
			require.NoError(t, err)
			return each(r.Payments, func(p **pb.Payment) string { return (*p).IdempotencyKey }), r.NextPageToken
		}))
		require.Equal(t, peers, everyPage(t, size, func(token string) ([]string, string) {
			r, err := client.ListPeers(t.Context(), &pb.ListPeersRequest{PageSize: size, PageToken: token})
			require.NoError(t, err)
			return each(r.Peers, func(p **pb.Peer) string { return (*p).NodeId }), r.NextPageToken
		}))
	}
}
