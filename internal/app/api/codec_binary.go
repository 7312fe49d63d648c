package api

import (
	"math"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"harborlane.example/spliced/internal/contract/op"
)

// binaryCodec replaces Connect's, which drops what it cannot hold: an unknown field, the high bits
// of a number, and the first of two values. A newer client's field may be a limit that we would ignore.
type binaryCodec struct{}

func (binaryCodec) Name() string { return "proto" }

func (binaryCodec) Marshal(message any) ([]byte, error) {
	return proto.Marshal(message.(proto.Message))
}

func (binaryCodec) Unmarshal(data []byte, into any) error {
	message := into.(proto.Message)
	if fault := new(inspection).message(data, message.ProtoReflect().Descriptor()); fault != nil {
		return leaveFault(message, fault)
	}
	return proto.Unmarshal(data, message)
}

// inspection goes over a request before it is decoded, and allocates nothing for its values.
type inspection struct{ values int }

// message leaves bytes that are not protobuf at all for the decoder to refuse.
func (in *inspection) message(data []byte, kind protoreflect.MessageDescriptor) *op.Error {
	seen := map[protoreflect.Name]bool{}
	for len(data) > 0 {
		number, wire, size := protowire.ConsumeField(data)
		if size < 0 {
			return nil
		}
		field := kind.Fields().ByNumber(number)
		if field == nil {
			return op.Errorf(op.Invalid, "%s has no field number %d", kind.Name(), number)
		}
		name := field.Name()
		if choice := field.ContainingOneof(); choice != nil {
			name = choice.Name()
		}
		if seen[name] && !field.IsList() {
			return op.BadField(field.TextName(), "is given twice, or with a field that excludes it")
		}
		seen[name] = true
		_, _, tag := protowire.ConsumeTag(data)
		if fault := in.value(data[tag:size], wire, field); fault != nil {
			return fault
		}
		data = data[size:]
	}
	return nil
}

func (in *inspection) value(data []byte, wire protowire.Type, field protoreflect.FieldDescriptor) *op.Error {
	in.values++
	if in.values > MaxRequestValues {
		return errTooManyValues()
	}
	number, _ := protowire.ConsumeVarint(data)
	want, fits := protowire.VarintType, true
	switch field.Kind() {
	case protoreflect.Int32Kind, protoreflect.EnumKind:
		fits = int64(number) == int64(int32(number))
	case protoreflect.Uint32Kind:
		fits = number <= math.MaxUint32
	case protoreflect.DoubleKind:
		want = protowire.Fixed64Type
	case protoreflect.StringKind, protoreflect.BytesKind, protoreflect.MessageKind:
		want = protowire.BytesType
	default:
	}
	switch {
	case wire != want:
		return op.BadField(field.TextName(), "is not encoded as a %s", field.Kind())
	case !fits:
		return op.BadField(field.TextName(), "does not fit in 32 bits")
	case field.Message() != nil:
		inner, _ := protowire.ConsumeBytes(data)
		return in.message(inner, field.Message())
	}
	return nil
}
