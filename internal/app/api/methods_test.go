package api

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"harborlane.example/spliced/internal/base/ln"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func TestEveryMethodIsClassified(t *testing.T) {
	for i := range Methods().Len() {
		name, request := string(Methods().Get(i).Name()), Methods().Get(i).Input()
		_, listed := classes[name]
		assert.NotEqual(t, reads(name), listed, "say in classes, in methods.go, whether %s can move money", name)
		if classOf(name) != spendsBounded {
			continue
		}
		for j := range request.Fields().Len() {
			field, terms := request.Fields().Get(j).Name(), spendings[request.Name()]
			assert.NotEqual(t, terms.allows(field), slices.Contains(strings.Fields(terms.refused), string(field)),
				"say in spendings, in spending.go, whether a token with a daily limit may set %s.%s", request.Name(), field)
		}
	}
	for name := range classes {
		assert.NotNil(t, Methods().ByName(protoreflect.Name(name)), "%s is no method", name)
	}
	assert.Equal(t, 3, new(pb.NewChannel).ProtoReflect().Descriptor().Fields().Len(), "make sure that capacityOf still bounds an opening")
}

func TestTheWorstCaseCountsFees(t *testing.T) {
	for request, want := range map[proto.Message]ln.Msat{
		&pb.KeysendRequest{AmountMsat: 5_000_000}:                                                         5_050_000,
		&pb.KeysendRequest{AmountMsat: 1, FeeLimitMsat: new(int64(0))}:                                    1,
		&pb.KeysendRequest{AmountMsat: 1, FeeLimitMsat: new(int64(math.MaxInt64))}:                        1 + ln.MaxMoney.Msat(),
		&pb.KeysendRequest{AmountMsat: 900, FeeLimitMsat: new(int64(-900))}:                               900,
		&pb.WithdrawRequest{AmountSat: 100_000}:                                                           107_500_000,
		&pb.SpliceOutRequest{AmountSat: 100_000}:                                                          107_500_000,
		&pb.SpliceInRequest{AmountSat: 1000, FeeLimitSat: 90_000}:                                         91_000_000,
		&pb.BuyInboundRequest{AmountSat: 100_000, PriceLimitSat: 2000}:                                    9_500_000,
		&pb.OpenChannelsRequest{Channels: []*pb.NewChannel{{CapacitySat: 60_000}, {CapacitySat: 40_000}}}: 107_500_000,
	} {
		_, most, err := chargeFor("shop", request)
		require.NoError(t, err)
		require.Equal(t, want, most, "%v", request)
	}
	for _, request := range []proto.Message{
		&pb.WithdrawRequest{All: true}, &pb.SpliceOutRequest{All: true}, &pb.WithdrawRequest{FeeRateSatPerVbyte: 1}, &pb.RunSettlementRequest{},
	} {
		_, _, err := chargeFor("shop", request)
		require.ErrorContains(t, err, "not for a token with a daily limit")
	}
}

func TestARecordHasNoSecretAndPaddingHidesNothing(t *testing.T) {
	require.Empty(t, describeFields((&pb.SettleInvoiceRequest{Preimage: "ab"}).ProtoReflect()))
	padded := &pb.WithdrawRequest{IdempotencyKey: strings.Repeat("\x00", 4000), Address: strings.Repeat(" ", 4000) + "bc1q", AmountSat: 5}
	described := describeFields(padded.ProtoReflect())
	require.Contains(t, described, ` address="bc1q" amount_sat=5`)
	require.Less(t, len(described), 2*maxRecordedText)
}

func TestABumpIsRecordedWithItsFee(t *testing.T) {
	spent, reference := resultOf(&pb.BumpTransactionResponse{Txid: "child", FeeSat: 24_000})
	require.Equal(t, ln.Msat(24_000_000), spent)
	require.Equal(t, "child", reference)
}

func TestPaddingAURIDoesNotHideItsPayee(t *testing.T) {
	uri := "bitcoin:?label=" + strings.Repeat("x", maxRecordedList) + "&bc=bc1payee&lightning=lnbc1payee"
	require.Equal(t, `address="bc1payee"`, describeFields((&pb.SpliceOutRequest{Address: uri}).ProtoReflect()))
	require.Equal(t, `invoice="lnbc1payee"`, describeFields((&pb.PayInvoiceRequest{Invoice: uri}).ProtoReflect()))
}
