package api

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func TestEveryTextOfEveryRequestIsRefusedForItsLength(t *testing.T) {
	long, fields := protoreflect.ValueOfString(strings.Repeat("1", 100_000)), 0
	methods := pb.File_spliced_v1_service_proto.Services().Get(0).Methods()
	for i := range methods.Len() {
		input := methods.Get(i).Input()
		for j := range input.Fields().Len() {
			field, request := input.Fields().Get(j), dynamicpb.NewMessage(input)
			switch {
			case field.Kind() != protoreflect.StringKind:
				continue
			case field.IsList():
				request.Mutable(field).List().Append(long)
			default:
				request.Set(field, long)
			}
			require.Equal(t, string(field.Name()), checkLengths(request).Field)
			fields++
		}
	}
	require.Greater(t, fields, 50)

	url, _ := serve(t)
	for method, body := range map[string]string{
		"ListInvoices": `{"page_token": "` + strings.Repeat("A", 400) + `"}`,
		"ListPeers":    `{` + strings.Repeat(" ", 20_000) + `}`,
		"Withdraw":     `{"address": "` + long.String() + `"}`,
		"OpenChannels": `{"channels": [{"node_id": "` + long.String() + `"}]}`,
	} {
		status, _, answer := post(t, url, "Bearer "+token, method, body)
		require.Equal(t, http.StatusBadRequest, status)
		require.Contains(t, answer["message"], "at most", method)
	}
}

func TestAListThatIsGivenUpKeepsItsTurnUntilTheShardHasTakenIt(t *testing.T) {
	host, n := startHub(t)
	require.NoError(t, n.Ready(t.Context()))
	url, f := listen(t.Context(), t, n)
	// The shard is stuck in a step, so its inbox only grows.
	stuck, resume := make(chan struct{}), make(chan struct{})
	host.Submit(replica.GroupID{Index: group.Shard(0)}, &group.Call{Request: &op.GetEventSpan{}, Reply: func(any) { close(stuck); <-resume }})
	<-stuck

	client := NewClient(url, config.ReadOnly.Token(token), nil)
	used := func() int {
		q := f.grantOf(config.ReadOnly).quota
		q.mu.Lock()
		defer q.mu.Unlock()
		return q.used.calls
	}
	for deadline := time.Now().Add(5 * time.Second); used() < maxTurns && time.Now().Before(deadline); {
		brief, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		_, err := client.ListInvoices(brief, &pb.ListInvoicesRequest{})
		cancel()
		if err == nil {
			t.Error("a stuck shard has answered")
		}
	}
	time.Sleep(100 * time.Millisecond)
	held := used()
	close(resume)
	require.GreaterOrEqual(t, held, 1)
	f.await(t, config.ReadOnly, func(u usage) bool { return u == usage{} })
	_, err := client.ListInvoices(t.Context(), &pb.ListInvoicesRequest{})
	require.NoError(t, err)
}
