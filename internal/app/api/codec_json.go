package api

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"harborlane.example/spliced/internal/contract/op"
)

// JSON writes every field, under the name that it has in the proto files and in errors.
var JSON = protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}

// jsonCodec replaces Connect's, which ignores unknown fields: a mistyped fee limit would be no limit.
type jsonCodec struct{ name string }

func (c jsonCodec) Name() string { return c.name }

func (jsonCodec) Marshal(message any) ([]byte, error) { return JSON.Marshal(message.(proto.Message)) }

func (jsonCodec) Unmarshal(data []byte, into any) error {
	message := into.(proto.Message)
	data = bytes.TrimPrefix(data, []byte("\ufeff"))
	if len(bytes.TrimSpace(data)) == 0 {
		return nil
	}
	// No text that a request may hold is long enough for its commas to matter.
	if bytes.Count(data, []byte(",")) >= MaxRequestValues {
		return leaveFault(message, errTooManyValues())
	}
	err := protojson.Unmarshal(data, message)
	if err == nil {
		return nil
	}
	return leaveFault(message, blame(data, message.ProtoReflect(), err))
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
