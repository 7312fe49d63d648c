package api

import (
	"compress/gzip"
	"io"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"harborlane.example/spliced/internal/contract/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// faultField is the unknown field in which a codec leaves its complaint for decodingError.
// Connect would flatten an error from a codec into one without a code or a field.
const faultField = protowire.MaxValidNumber

func leaveFault(request proto.Message, fault *op.Error) error {
	data, err := proto.Marshal(errorMessage(fault))
	request.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, faultField, protowire.BytesType), data))
	return err
}

// decodingError refuses a request that was not wholly understood.
func decodingError(request proto.Message) *op.Error {
	unknown := request.ProtoReflect().GetUnknown()
	if len(unknown) == 0 {
		return nil
	}
	data, _ := protowire.ConsumeBytes(unknown[protowire.SizeTag(faultField):])
	var fault pb.Error
	_ = proto.Unmarshal(data, &fault) // The codecs let no other unknown field through.
	return op.BadField(fault.Field, "%s", fault.Message)
}

func errTooManyValues() *op.Error {
	return op.Errorf(op.Invalid, "the request holds more than %d values", MaxRequestValues)
}

// quickGzip makes a page of hashes about as small as the default level does, in a third of the time.
func quickGzip() connect.Compressor {
	w, _ := gzip.NewWriterLevel(io.Discard, gzip.BestSpeed) // the level is valid
	return w
}

// boundedGunzip ends one byte past the largest request. Connect would inflate the rest to measure it.
type boundedGunzip struct {
	gzip    gzip.Reader
	limited io.LimitedReader
}

func (g *boundedGunzip) Reset(from io.Reader) error {
	g.limited = io.LimitedReader{R: &g.gzip, N: MaxRequestBytes + 1}
	return g.gzip.Reset(from)
}

func (g *boundedGunzip) Read(p []byte) (int, error) { return g.limited.Read(p) }

func (g *boundedGunzip) Close() error { return g.gzip.Close() }
