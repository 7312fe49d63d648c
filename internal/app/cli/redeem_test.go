package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "harborlane.example/spliced/proto/spliced/v1"
)

func TestAVouchersDefaultIsWholeSatoshisIfItMayBe(t *testing.T) {
	require.EqualValues(t, 9000, mostToRedeem(&pb.ResolveWithdrawCodeResponse{MinAmountMsat: 1, MaxAmountMsat: 9999}))
	require.EqualValues(t, 9999, mostToRedeem(&pb.ResolveWithdrawCodeResponse{MinAmountMsat: 9001, MaxAmountMsat: 9999}))
}
