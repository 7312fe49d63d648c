package api

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/address/v2/base58"
	"github.com/btcsuite/btcd/address/v2/bech32"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "harborlane.example/spliced/proto/spliced/v1"
)

// BIP 350: the script is the version's opcode and a push of the program.
func TestAnAddressIsPaidAsWrittenOrRefused(t *testing.T) {
	_, n := serve(t)
	script := func(text string) []byte {
		p := &parser{node: n}
		if script := p.script(text, 0); p.err == nil {
			return script
		}
		return nil
	}
	var taken [][2]int
	for version := range 32 {
		for size := range 42 {
			program := bytes.Repeat([]byte{0x75}, size)
			words, err := bech32.ConvertBits(program, 8, 5, true)
			require.NoError(t, err)
			right, wrong, opcode := bech32.EncodeM, bech32.Encode, 0x50+version
			if version == 0 {
				right, wrong, opcode = wrong, right, 0
			}
			words = append([]byte{byte(version)}, words...)
			text, _ := right("bcrt", words)
			if got := script(text); got != nil {
				require.Equal(t, append([]byte{byte(opcode), byte(size)}, program...), got, text)
				require.Equal(t, got, script(strings.ToUpper(text)))
				taken = append(taken, [2]int{version, size})
			}
			text, _ = wrong("bcrt", words)
			require.Nil(t, script(text), "the other checksum: %s", text)
			text, _ = right("bc", words)
			require.Nil(t, script(text), "another network: %s", text)
		}
	}
	require.Equal(t, [][2]int{{0, 20}, {0, 32}, {1, 32}}, taken)

	hash := bytes.Repeat([]byte{7}, 20)
	require.Equal(t, slices.Concat([]byte{0x76, 0xa9, 20}, hash, []byte{0x88, 0xac}), script(base58.CheckEncode(hash, 0x6f)))
	require.Equal(t, slices.Concat([]byte{0xa9, 20}, hash, []byte{0x87}), script(base58.CheckEncode(hash, 0xc4)))
	require.Nil(t, script(stranger), "a node id is no address")
}

func varintField(number protowire.Number, value uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(nil, number, protowire.VarintType), value)
}

// with makes m encode with raw after its fields.
func with[M proto.Message](m M, raw ...[]byte) M {
	m.ProtoReflect().SetUnknown(slices.Concat(raw...))
	return m
}

func numberOf(m proto.Message, name protoreflect.Name) protowire.Number {
	return m.ProtoReflect().Descriptor().Fields().ByName(name).Number()
}

func TestABinaryRequestLosesNothingOrIsRefused(t *testing.T) {
	url, _ := serve(t)
	client, ctx := NewClient(url, token, nil), t.Context()
	refused := func(_ any, err error) string {
		require.Error(t, err)
		require.Equal(t, "invalid", Detail(err).Code, err)
		return err.Error()
	}
	open := func(channels ...*pb.NewChannel) string {
		return refused(client.OpenChannels(ctx, &pb.OpenChannelsRequest{IdempotencyKey: "k", Channels: channels}))
	}
	require.Contains(t, open(with(&pb.NewChannel{NodeId: stranger, CapacitySat: 100_000}, varintField(99, 1))), "NewChannel has no field number 99")
	require.Contains(t, open(slices.Repeat([]*pb.NewChannel{{}}, MaxRequestValues)...), "more than 8192 values")
	require.Contains(t, refused(client.Keysend(ctx, &pb.KeysendRequest{Hints: []*pb.Hint{{Policy: with(&pb.Policy{}, varintField(99, 1))}}})),
		"Policy has no field number 99")

	invoice := func(amount int64, raw []byte) string {
		return refused(client.CreateInvoice(ctx, with(&pb.CreateInvoiceRequest{AmountMsat: amount}, raw)))
	}
	kind := &pb.CreateInvoiceRequest{}
	require.Contains(t, invoice(1, varintField(numberOf(kind, "expiry_seconds"), 1<<32+5)), "expiry_seconds: does not fit")
	require.Contains(t, invoice(1, varintField(numberOf(kind, "amount_msat"), 2)), "amount_msat: is given twice")
	require.Contains(t, invoice(1, varintField(numberOf(kind, "description"), 2)), "description: is not encoded as a string")
	drain := &pb.DrainMachineRequest{}
	require.Contains(t, refused(client.DrainMachine(ctx, with(drain, varintField(numberOf(drain, "machine"), 1<<32)))), "machine: does not fit")

	out, err := proto.Marshal(&pb.QuoteSpliceRequest{Request: &pb.QuoteSpliceRequest_SpliceOut{SpliceOut: &pb.SpliceOutRequest{}}})
	require.NoError(t, err)
	both := with(&pb.QuoteSpliceRequest{Request: &pb.QuoteSpliceRequest_SpliceIn{SpliceIn: &pb.SpliceInRequest{}}}, out)
	require.Contains(t, refused(client.QuoteSplice(ctx, both)), "a field that excludes it")

	_, _, answer := post(t, url, "Bearer "+token, "OpenChannels", `{"channels":[{}`+strings.Repeat(",{}", MaxRequestValues)+"]}")
	require.Contains(t, answer["message"], "more than 8192 values")
}

// eachField visits every field that a request can hold.
func eachField(kind protoreflect.MessageDescriptor, visit func(protoreflect.FieldDescriptor)) {
	for i := range kind.Fields().Len() {
		field := kind.Fields().Get(i)
		visit(field)
		if field.Message() != nil {
			eachField(field.Message(), visit)
		}
	}
}

func TestRequestsHoldOnlyKindsThatAreInspected(t *testing.T) {
	lists := []protoreflect.Kind{protoreflect.StringKind, protoreflect.BytesKind, protoreflect.MessageKind}
	single := append([]protoreflect.Kind{
		protoreflect.BoolKind, protoreflect.EnumKind, protoreflect.Int32Kind, protoreflect.Uint32Kind,
		protoreflect.Int64Kind, protoreflect.Uint64Kind, protoreflect.DoubleKind,
	}, lists...)
	methods := pb.File_spliced_v1_service_proto.Services().Get(0).Methods()
	for i := range methods.Len() {
		eachField(methods.Get(i).Input(), func(field protoreflect.FieldDescriptor) {
			require.False(t, field.IsMap(), field.FullName())
			require.Contains(t, map[bool][]protoreflect.Kind{true: lists, false: single}[field.IsList()], field.Kind(), field.FullName())
		})
	}
}

func FuzzBinaryRequest(f *testing.F) {
	seed, _ := proto.Marshal(&pb.KeysendRequest{AmountMsat: 5, Hints: []*pb.Hint{{Alias: "1x2x3", Policy: &pb.Policy{FeePpm: 7}}}})
	f.Add(seed)
	f.Add(append(seed, varintField(faultField, 1)...))
	f.Fuzz(func(t *testing.T, data []byte) {
		request, known := &pb.KeysendRequest{}, &pb.KeysendRequest{}
		if (binaryCodec{}).Unmarshal(data, request) == nil && decodingError(request) == nil {
			require.NoError(t, proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(data, known))
			require.True(t, proto.Equal(known, request))
		}
	})
}
