package cli

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func TestAListBeginsAgainWhenAReorgSpoilsItsToken(t *testing.T) {
	branch, request := "old", &pb.ListTransactionsRequest{}
	all, err := allPages(t.Context(), func(_ context.Context, r *pb.ListTransactionsRequest) (*pb.ListTransactionsResponse, error) {
		defer func() { branch = "new" }()
		switch r.PageToken {
		case "":
			return &pb.ListTransactionsResponse{Transactions: []*pb.Transaction{{Txid: branch}}, NextPageToken: branch}, nil
		case branch:
			return &pb.ListTransactionsResponse{Transactions: []*pb.Transaction{{Txid: "last"}}}, nil
		}
		return nil, op.Errorf(op.Conflict, "reorg")
	}, request, &request.PageToken)
	require.NoError(t, err)
	require.Len(t, all.Transactions, 2)
	require.Equal(t, "new", all.Transactions[0].Txid)
}
