package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "harborlane.example/spliced/proto/spliced/v1"
)

func TestACallHasOneChargeWithALimitAndWithout(t *testing.T) {
	request := &pb.WithdrawRequest{IdempotencyKey: "k", AmountSat: 1_000_000}
	id, most := chargeWithoutLimit("payouts", request)
	require.Zero(t, request.FeeLimitSat, "the request is left as it is")
	limitedID, limitedMost, err := chargeFor("payouts", request)
	require.NoError(t, err)
	require.Equal(t, []any{limitedID, limitedMost}, []any{id, most})
}
