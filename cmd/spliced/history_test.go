package main

import (
	"strings"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/app/config"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (l *life) subscribe(cursor string) *connect.ServerStreamForClient[pb.SubscribeEventsResponse] {
	return l.follow(l.anyHub(), &pb.SubscribeEventsRequest{Cursor: cursor})
}

func (l *life) follow(m *clitest.Machine, request *pb.SubscribeEventsRequest) *connect.ServerStreamForClient[pb.SubscribeEventsResponse] {
	cfg, err := config.Dir(m.Dir).Config()
	require.NoError(l, err)
	stream, err := api.NewClient("http://"+cfg.API.Listen, m.Read("token"), nil).SubscribeEvents(l.Context(), request)
	require.NoError(l, err)
	require.True(l, stream.Receive(), stream.Err())
	return stream
}

// markEvents leaves its stream open, for the machine's stop to end.
func (l *life) markEvents() { l.cursor = l.subscribe("").Msg().Cursor }

// history reads the hub's events from before its machines were killed and one lost its disk.
func (l *life) history() {
	alice := l.alice.Machine
	require.Equal(l, 2, strings.Count(alice.Text("splice", "list"), "locked"))
	require.Equal(l, 2, strings.Count(alice.Text("payments"), "failed"))
	require.Contains(l, alice.Text("payments", "--page-size", "1"), "--page-token=")
	require.Contains(l, l.bob.Text("invoice", "list"), `tea`)
	require.Contains(l, alice.Text("completion", "bash"), "__start_spliced")
	require.Equal(l, "cursor", alice.Refusal("events", "--cursor="+l.cursor).Field, "it is another node's")

	want := map[string]int{"channel opening": 2, "channel open": 2, "channel closed": 2, "resized": 3,
		"invoice paid": 1, "payment succeeded": 1, "settlement broadcast": 2, "settlement locked": 1}
	for stream, left := l.subscribe(l.cursor), 14; left > 0; {
		require.True(l, stream.Receive(), stream.Err())
		for _, e := range stream.Msg().Events {
			if kind := kindOf(e); want[kind] > 0 {
				want[kind]--
				left--
			} else {
				require.NotContains(l, want, kind, "it came too often")
			}
		}
	}
	require.Len(l, clitest.Answer[pb.ListPaymentsResponse](l.anyHub(), "payments").Payments, 1, "forwards are not listed")
}

func kindOf(e *pb.Event) string {
	switch s := e.Subject.(type) {
	case *pb.Event_Channel:
		return "channel " + api.StatusName(s.Channel.Status)
	case *pb.Event_Invoice:
		return "invoice " + api.StatusName(s.Invoice.Status)
	case *pb.Event_Payment:
		return "payment " + api.StatusName(s.Payment.Status)
	case *pb.Event_Settlement:
		return "settlement " + api.StatusName(s.Settlement.Status)
	case *pb.Event_Resized:
		return "resized"
	}
	return ""
}
