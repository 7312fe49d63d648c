package api

import (
	"cmp"

	"google.golang.org/protobuf/reflect/protoreflect"

	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/bolt/invoice"
	"harborlane.example/spliced/internal/contract/op"
)

// MaxTextBytes is the longest text in a field of a request, but for those in textLimits.
const MaxTextBytes = 4096

// maxRowKey bounds the key of a listed row: an idempotency key with its owner, after a date and a hash or a channel.
const maxRowKey = 64 + maxTokenName + node.MaxKeyBytes

// textLimits has the fields that may be longer, and those that are copied to every shard.
var textLimits = map[protoreflect.Name]int{
	"invoice":     2 * invoice.MaxLength, // with a scheme, or broken into lines
	"destination": 2 * invoice.MaxLength,
	"cursor":      64 << 10, // a number for each shard
	"page_token":  tokenText.EncodedLen(maxRowKey),
	"external_id": node.MaxKeyBytes,
}

// checkLengths comes before any work on a field, which may cost far more than its size.
func checkLengths(m protoreflect.Message) (fault *op.Error) {
	check := func(field protoreflect.FieldDescriptor, value protoreflect.Value) {
		switch most := cmp.Or(textLimits[field.Name()], MaxTextBytes); {
		case fault != nil:
		case field.Kind() == protoreflect.MessageKind:
			fault = checkLengths(value.Message())
		case field.Kind() == protoreflect.StringKind && len(value.String()) > most:
			fault = op.BadField(string(field.Name()), "must be at most %d bytes", most)
		}
	}
	m.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		if !field.IsList() {
			check(field, value)
			return true
		}
		for i := range value.List().Len() {
			check(field, value.List().Get(i))
		}
		return true
	})
	return fault
}
