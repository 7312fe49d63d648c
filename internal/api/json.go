package api

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"harborlane.example/spliced/internal/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// JSON writes every field, under the name that it has in the proto files and in errors.
var JSON = protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}

// jsonCodec replaces Connect's, which ignores unknown fields: a mistyped fee limit would be no limit.
type jsonCodec struct{ name string }

func (c jsonCodec) Name() string { return c.name }

func (jsonCodec) Marshal(message any) ([]byte, error) { return JSON.Marshal(message.(proto.Message)) }

// faultField is the unknown field in which Unmarshal leaves its complaint for decodingError.
// Connect would flatten an error from a codec into one without a code or a field.
const faultField = protowire.MaxValidNumber

func (jsonCodec) Unmarshal(data []byte, into any) error {
	message := into.(proto.Message)
	data = bytes.TrimPrefix(data, []byte("\ufeff"))
	if len(bytes.TrimSpace(data)) == 0 {
		return nil
	}
	err := protojson.Unmarshal(data, message)
	if err == nil {
		return nil
	}
	fault, err := proto.Marshal(errorMessage(blame(data, message.ProtoReflect(), err)))
	message.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, faultField, protowire.BytesType), fault))
	return err
}

// blame finds the field that protojson refused, by trying each alone.
func blame(data []byte, message protoreflect.Message, cause error) *op.Error {
	var object map[string]json.RawMessage
	if err := json.Unmarshal(data, &object); err != nil {
		return op.Errorf(op.Invalid, "the request is not a JSON object: %v", err)
	}
	fields := message.Descriptor().Fields()
	for _, name := range slices.Sorted(maps.Keys(object)) {
		field := fields.ByTextName(name)
		if field == nil {
			field = fields.ByJSONName(name)
		}
		if field == nil {
			return op.BadField(clip(name), "is not a field of %s", message.Descriptor().Name())
		}
		alone := slices.Concat([]byte(`{"`+name+`":`), object[name], []byte("}"))
		if protojson.Unmarshal(alone, message.New().Interface()) != nil {
			return op.BadField(field.TextName(), "%s", clip(cause.Error()))
		}
	}
	return op.Errorf(op.Invalid, "%s", clip(cause.Error()))
}

// decodingError refuses a request that was not wholly understood. That includes a binary one from
// a newer client, whose new field may be a limit that we would ignore.
func decodingError(request proto.Message) *op.Error {
	unknown := request.ProtoReflect().GetUnknown()
	if len(unknown) == 0 {
		return nil
	}
	number, _, n := protowire.ConsumeTag(unknown)
	if number == faultField {
		var fault pb.Error
		if data, _ := protowire.ConsumeBytes(unknown[n:]); proto.Unmarshal(data, &fault) == nil {
			return op.BadField(fault.Field, "%s", fault.Message)
		}
	}
	return op.Errorf(op.Invalid, "%s has no field number %d", request.ProtoReflect().Descriptor().Name(), number)
}
