package cli

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	pb "harborlane.example/spliced/proto/spliced/v1"
	"harborlane.example/spliced/proto/spliced/v1/splicedv1connect"
)

type troubledNode struct {
	splicedv1connect.UnimplementedNodeServiceHandler
}

func (troubledNode) ListChannels(context.Context, *pb.ListChannelsRequest) (*pb.ListChannelsResponse, error) {
	return &pb.ListChannelsResponse{Channels: []*pb.Channel{{Alias: "1x1x1"}, {Alias: "1x1x2", Alarm: "needs a coin"}}}, nil
}

func (troubledNode) GetInfo(context.Context, *pb.GetInfoRequest) (*pb.GetInfoResponse, error) {
	return &pb.GetInfoResponse{}, nil
}

func (troubledNode) Withdraw(context.Context, *pb.WithdrawRequest) (*pb.WithdrawResponse, error) {
	return &pb.WithdrawResponse{Warning: "was refused"}, nil
}

func TestAlarmsAndWarningsArePrinted(t *testing.T) {
	run := onNode(t, troubledNode{})
	_, printed := run("channels")
	require.Regexp(t, `1x1x2 +needs a coin\n$`, printed)
	status, printed := run("withdraw", "address", "5000sat")
	require.Zero(t, status, "it may yet be mined")
	require.Contains(t, printed, "was refused")
}
