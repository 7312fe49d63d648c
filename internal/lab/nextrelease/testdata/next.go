package migrate

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/format"
)

// nextFormat has the conversions for the edits of package nextrelease.
var nextFormat = laterFormat{format.Newest, []change{
	tag(change{types: []string{"commitments.addRecord", "commitments.addReader"}, rows: []rowType{{"c", 'i'}, {"c", 'j'}}}, bytes.Clone),
	tag(change{types: []string{"commitments.sigsRecord"}, rows: []rowType{{"c", 's'}}}, bytes.Clone),
	tag(change{types: []string{"htlcswitch.forwardStub"}, message: 327}, bytes.Clone),
	tag(change{types: []string{"switchkit.Resolution"}, message: 322}, bytes.Clone),
	tag(change{types: []string{"mail.counters"}, rows: []rowType{{prefix: "mc"}}}, swapNumbers),
	renumberFirst(change{types: []string{"channel.slowState"}, rows: []rowType{{"c", 'b'}}}),
	renumberFirst(change{types: []string{"op.Deposit"}, message: 209}),
	renumberFirst(change{types: []string{"replica.report"}}),
}}

// tag is for a flat type, whose new form has a tag in front. rearrange is its own inverse.
func tag(c change, rearrange func([]byte) []byte) change {
	front := []byte("\xffnext\xff")
	c.down = func(value []byte) []byte { return rearrange(value[len(front):]) }
	c.up = func(value []byte) ([]byte, error) {
		if bytes.HasPrefix(value, front) {
			return value, nil
		}
		return slices.Concat(front, rearrange(value)), nil
	}
	return c
}

func swapNumbers(value []byte) []byte {
	_, first := binary.Uvarint(value)
	_, second := binary.Uvarint(value[first:])
	return slices.Concat(value[first:first+second], value[:first], value[first+second:])
}

// renumberFirst is for a CBOR type whose field 1 has become field 1000.
func renumberFirst(c change) change {
	c.down = func(value []byte) []byte { return moveField(value, 1000, 1) }
	c.up = func(value []byte) ([]byte, error) { return moveField(value, 1, 1000), nil }
	return c
}

func moveField(value []byte, from, to int) []byte {
	byNumber := *codec.Stored[map[int]cbor.RawMessage](value)
	if byNumber[from] == nil {
		return value
	}
	byNumber[to] = byNumber[from]
	delete(byNumber, from)
	return codec.Marshal(byNumber)
}
