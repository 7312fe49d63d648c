package cli

import (
	"bytes"
	"context"
	"io"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// restoredNode has been restored since it gave its history.
type restoredNode struct{ lateNode }

func (n restoredNode) Withdraw(_ context.Context, r *pb.WithdrawRequest) (*pb.WithdrawResponse, error) {
	if n.keys <- r.IdempotencyKey; len(n.keys) > 1 {
		return &pb.WithdrawResponse{}, nil
	}
	detail, err := connect.NewErrorDetail(&pb.Error{Code: string(op.OutcomeUnknown), Message: op.ErrHistoryEnded.Message})
	if err != nil {
		return nil, err
	}
	refusal := connect.NewError(connect.CodeAborted, nil)
	refusal.AddDetail(detail)
	return nil, refusal
}

// A proxy may have delivered that one request twice, once on each side of the restore.
func TestACommandSendsNothingMoreOnceItsHistoryHasEnded(t *testing.T) {
	node := restoredNode{lateNode{keys: make(chan string, 16)}}
	var stderr bytes.Buffer
	require.NotZero(t, Main(t.Context(), append(serveNode(t, node), "withdraw", "address", "5000sat"), io.Discard, &stderr))
	require.Contains(t, stderr.String(), op.ErrHistoryEnded.Message)
	require.Len(t, node.keys, 1)
}
